package lantern.replication.relay.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CopyWindowTest {
  private static final long MIB = 1 << 20;

  private long nowNanos;
  private long takenBytes;

  @Test
  void itIsWideOnlyWhileTheCopyIsFast() {
    var window = new CopyWindow(CopyWindow.maxBytes(8));

    assertEquals(MIB, window.bytes(0, 0));
    assertEquals(MIB, afterTwoSecondsAt(MIB, window));
    assertEquals(4 * MIB, afterTwoSecondsAt(10 * MIB, window));
    assertEquals(MIB, afterTwoSecondsAt(MIB / 4, window));
  }

  @Test
  void aCopyThatOnlyItsWindowHoldsBackWidensIt() {
    var window = new CopyWindow(CopyWindow.maxBytes(4));
    long bytes = window.bytes(0, 0);
    for (int roundTrip = 0; roundTrip < 4; roundTrip++) bytes = take(bytes, window);

    assertEquals(4 * MIB, bytes);
  }

  @Test
  void itKeepsToItsShareOfTheHomeAndOfTheHeap() {
    assertEquals(MIB, afterTwoSecondsAt(50 * MIB, new CopyWindow(CopyWindow.maxBytes(1))));
    assertEquals(MIB / 4, new CopyWindow(MIB / 4).bytes(0, 0));
  }

  private long afterTwoSecondsAt(long bytesPerSecond, CopyWindow window) {
    long bytes = 0;
    for (int step = 0; step < 20; step++) bytes = take(bytesPerSecond / 10, window);
    return bytes;
  }

  private long take(long bytes, CopyWindow window) {
    nowNanos += MILLISECONDS.toNanos(100);
    takenBytes += bytes;
    return window.bytes(takenBytes, nowNanos);
  }
}
