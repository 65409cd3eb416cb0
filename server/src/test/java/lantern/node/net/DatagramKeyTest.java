package lantern.node.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DatagramKeyTest {
  private final Random random = new Random(1);

  @Test
  void packetsOpenInAnyOrderAcrossGenerationsAndOnlyWithTheirKey() {
    var sender = DatagramKey.generate(random);
    var receiver = new DatagramKey(sender.id(), sender.secret());
    var stranger = DatagramKey.generate(random);
    byte[] payload = {1, 2, 3};
    for (long number : new long[] {2, 1L << 22, (1L << 22) - 2, 1L << 40, 4}) {
      byte[] packet = sender.seal(number, payload);
      assertArrayEquals(payload, receiver.open(packet));
      assertNull(stranger.open(packet));
    }
  }

  @Test
  void aReceiverThatReadsNoSaltsGetsItsWholeIdAndAnUnsaltedNonce() {
    var older = new DatagramKey(7L << 32 | 9, new byte[DatagramKey.SECRET_BYTES]);
    var newer = new DatagramKey(7L << 32, older.secret());
    byte[] payload = {1, 2, 3};

    byte[] packet = older.seal(2, payload);

    assertEquals(older.id(), ByteBuffer.wrap(packet).getLong());
    // So it is also what a sender that makes no salts would seal under the other id.
    ByteBuffer.wrap(packet).putLong(newer.id());
    assertArrayEquals(payload, newer.open(packet));
  }

  @Test
  void aPacketWhoseSaltWasAlteredIsRefused() {
    var key = DatagramKey.generate(random);
    byte[] packet = key.seal(2, new byte[] {1, 2, 3});

    packet[Long.BYTES - 1] ^= 1;

    assertNull(key.open(packet));
  }

  @Test
  void theWindowLetsRecentNumbersThroughExactlyOnce() {
    var window = new ReplayWindow();
    var seen = new HashSet<Long>();
    long newest = 20_000;
    for (int i = 0; i < 200_000; i++) {
      if (random.nextInt(100) == 0) newest += random.nextInt(i % 50 == 0 ? 40_000 : 100);
      long number = newest - random.nextInt(16_000);
      assertEquals(seen.add(number), window.isNew(number));
      if (window.isNew(number)) window.add(number);
    }
    assertFalse(window.isNew(1));
  }
}
