package lantern.base.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class BatchTimeTest {
  @Test
  void aDamagedTimeIsNeverShown() {
    long millis = 1_799_436_123_456L;
    var body = ByteBuffer.allocate(BatchTime.OPENING_BYTES).put(Batch.VERSION);
    BatchTime.put(body, millis);
    assertEquals(OptionalLong.of(millis), BatchTime.ofOpening(ByteBuffer.wrap(body.array())));
    for (int bit = 0; bit < 8 * body.position(); bit++) {
      byte[] damaged = body.array().clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertEquals(OptionalLong.empty(), BatchTime.ofOpening(ByteBuffer.wrap(damaged)));
    }
  }
}
