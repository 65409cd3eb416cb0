package lantern.node.net;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RevertedSenderTest {
  /** Under one key and nonce, AES-GCM encrypts equal stretches of two payloads alike. */
  @Test
  void aSenderThatGoesBackToASnapshotOfItsMemoryUsesNoKeystreamTwice() {
    var key = DatagramKey.generate(new Random(1));
    byte[] first = new byte[200];
    byte[] second = new byte[200];
    second[199] = 1;

    var sender = new Sealer(key, Long.MAX_VALUE);
    var asItWas = new Sealer(new DatagramKey(key.id(), key.secret()), Long.MAX_VALUE);

    assertFalse(Arrays.equals(sender.seal(first), 64, 128, asItWas.seal(second), 64, 128));
  }
}
