package lantern.slices.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Topics.Page.Part;
import org.junit.jupiter.api.Test;

class PartCodecTest {
  private final PartCodec writer = new PartCodec();
  private final PartCodec reader = new PartCodec();

  @Test
  void aDictionaryCrossesOnceHoweverOftenALaneCarriesIt() {
    assertTrue(cross(dictionary(1)) > 1000);
    for (int i = 0; i < 500; i++) assertTrue(cross(dictionary(1)) < 20);
  }

  @Test
  void partsKeepTheirDictionariesWhenThereAreMoreThanSlots() {
    var all = IntStream.range(0, 300).mapToObj(PartCodecTest::dictionary).toList();
    var random = new SplittableRandom(1);
    for (int i = 0; i < 5000; i++) cross(all.get(random.nextInt(all.size())));
  }

  /** Returns the bytes that it took. */
  private int cross(byte[] dictionary) {
    var out = new WireWriter();
    writer.write(new Part(dictionary, 1, new byte[3]), out);
    assertArrayEquals(dictionary, reader.read(new WireReader(out.toBytes())).dictionary());
    return out.sizeBytes();
  }

  private static byte[] dictionary(int number) {
    return ByteBuffer.allocate(1000).putInt(number).array();
  }
}
