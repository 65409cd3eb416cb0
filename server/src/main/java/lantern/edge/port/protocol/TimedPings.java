package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.edge.delivery.Frame;
import lantern.edge.port.wire.ClientWire;

/**
 * Ends some of one connection's writes with a ping that tells the time. A page that handles one
 * knows how far behind it is, with no round trip. They never cause a write of their own.
 */
public final class TimedPings {
  private static final long EVERY_NANOS = SECONDS.toNanos(2);
  private static final byte[] OPENING = "{\"type\":\"ping\",\"at_ms\":".getBytes(US_ASCII);

  private final long openedNanos;
  private long toldNanos;
  private boolean isWriting;
  private boolean isOwed = true;

  public TimedPings(long nowNanos) {
    this.openedNanos = nowNanos;
    this.toldNanos = nowNanos;
  }

  /** Notes a frame of this write. True if the ping at the write's end takes its place. */
  public boolean replaces(Frame frame) {
    isWriting = true;
    // A page sets its clock by the ping that follows the answer to a round trip.
    isOwed |= frame instanceof Frame.Ping || Frame.Unsubscribed.ROUND_TRIP.equals(frame);
    return frame instanceof Frame.Ping;
  }

  /** Call it as a write ends. True if {@link #writeTo} must add a ping. */
  public boolean takeDue(long nowNanos) {
    boolean isDue = isWriting && (isOwed || nowNanos - toldNanos >= EVERY_NANOS);
    isWriting = false;
    if (!isDue) return false;
    isOwed = false;
    toldNanos = nowNanos;
    return true;
  }

  public int length() {
    return OPENING.length + ClientWire.digits(atMillis()) + 1;
  }

  public void writeTo(ClientWire wire) {
    wire.put(OPENING);
    wire.putDecimal(atMillis());
    wire.put('}');
  }

  private long atMillis() {
    return NANOSECONDS.toMillis(toldNanos - openedNanos);
  }
}
