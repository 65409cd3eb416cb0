package lantern.edge.port.compression;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import lantern.edge.port.protocol.HttpReply;
import org.junit.jupiter.api.Test;

final class CompressorTest {
  private static final int EVENT_BYTES = 100_000;
  private static final String BUSY = "lisbon/busy";

  private long nowNanos = Long.MAX_VALUE - SECONDS.toNanos(1);
  private final RecentEvents recent = new RecentEvents(10 * EVENT_BYTES);
  private final Compressor compressor = new Compressor(recent, () -> nowNanos);

  @Test
  void anEventIsDeflatedOnceForAllThreadsAndCopies() {
    byte[] deflated = compressor.endOfFrame(event(1), BUSY);
    assertNotNull(deflated);
    assertSame(deflated, new Compressor(recent, () -> nowNanos).endOfFrame(event(1), BUSY));
  }

  @Test
  void eventsWithOneChecksumAreToldApart() {
    byte[] one = endingInItsChecksum(event(1));
    byte[] other = endingInItsChecksum(event(2));
    assertEquals(checksum(one, one.length), checksum(other, other.length));
    assertFalse(
        Arrays.equals(compressor.endOfFrame(one, BUSY), compressor.endOfFrame(other, BUSY)));
  }

  @Test
  void theLeastRecentlySentIsForgotten() {
    byte[] busy = compressor.endOfFrame(event(0), BUSY);
    byte[] quiet = compressor.endOfFrame(event(1), BUSY);
    for (int i = 2; i < 7; i++) {
      compressor.endOfFrame(event(i), BUSY);
      assertSame(busy, compressor.endOfFrame(event(0), BUSY));
    }
    assertNotSame(quiet, compressor.endOfFrame(event(1), BUSY));
  }

  @Test
  void pastItsAllowanceAThreadDeflatesOnlyForCrowds() {
    nowNanos += SECONDS.toNanos(60);
    assertEquals(10, countDeflated(0, 50));
    byte[] popular = event(50);
    for (int i = 1; i < Compressor.CROWD; i++) assertNull(compressor.endOfFrame(popular, BUSY));
    assertNotNull(compressor.endOfFrame(popular, BUSY));
    nowNanos += SECONDS.toNanos(1) / 4;
    assertEquals(5, countDeflated(100, 150));
  }

  @Test
  void aProjectThatUsesUpTheAllowanceCostsAQuietOneNothing() {
    var page = new HttpReply(200, "", event(0));
    long busy = 0;
    for (int tick = 1; tick <= 100; tick++, nowNanos += SECONDS.toNanos(1) / 10) {
      busy += countDeflated(100 * tick, 100 * tick + 20);
      for (int i = 0; i < 20; i++) compressor.gzip(page, BUSY);
      if (tick % 2 == 1) continue;
      assertNotNull(compressor.endOfFrame(event(-tick), "lisbon/quiet"));
      assertTrue(compressor.gzip(page, "lisbon/quiet").headers().contains("gzip"));
    }
    assertEquals(10 * 20 + 10, busy + 50.0, 2, "the two together keep to the allowance");
  }

  @Test
  void historyHasAnAllowanceOfItsOwn() {
    var page = new HttpReply(200, "", event(0));
    var replies = IntStream.range(0, 50).mapToObj(_ -> compressor.gzip(page, BUSY));
    assertEquals(10, replies.filter(it -> it.headers().contains("gzip")).count());
    assertEquals(10, countDeflated(0, 50));
  }

  @Test
  void dataThatHardlyShrinksGoesPlain() {
    for (int bytes : new int[] {Compressor.MIN_BYTES, EVENT_BYTES}) {
      byte[] noise = new byte[bytes];
      new SplittableRandom(1).nextBytes(noise);
      assertNull(compressor.endOfFrame(noise, BUSY));
    }
    byte[] afresh = new Compressor(new RecentEvents(0), () -> 0).endOfFrame(event(1), BUSY);
    assertEquals(ByteBuffer.wrap(afresh), ByteBuffer.wrap(compressor.endOfFrame(event(1), BUSY)));
  }

  private long countDeflated(int from, int to) {
    return IntStream.range(from, to)
        .filter(i -> compressor.endOfFrame(event(i), BUSY) != null)
        .count();
  }

  private static byte[] event(int number) {
    return ByteBuffer.allocate(EVENT_BYTES).putInt(number).array();
  }

  /** All such arrays have the same checksum. */
  private static byte[] endingInItsChecksum(byte[] data) {
    int end = data.length - Integer.BYTES;
    return ByteBuffer.wrap(data)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(end, checksum(data, end))
        .array();
  }

  private static int checksum(byte[] data, int length) {
    var crc = new CRC32C();
    crc.update(data, 0, length);
    return (int) crc.getValue();
  }
}
