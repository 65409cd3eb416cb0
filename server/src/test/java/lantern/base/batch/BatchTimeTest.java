package lantern.base.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchTimeTest {
  @ParameterizedTest
  @ValueSource(bytes = {Batch.TIMED_VERSION, Batch.VERSION})
  void aDamagedTimeIsNeverShown(byte version) {
    long millis = 1_799_436_123_456L;
    var body = ByteBuffer.allocate(BatchTime.OPENING_BYTES).put(version);
    BatchTime.put(body, millis);
    assertEquals(OptionalLong.of(millis), BatchTime.ofOpening(ByteBuffer.wrap(body.array())));
    for (int bit = 0; bit < 8 * body.position(); bit++) {
      byte[] damaged = body.array().clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertEquals(OptionalLong.empty(), BatchTime.ofOpening(ByteBuffer.wrap(damaged)));
    }
  }
}
