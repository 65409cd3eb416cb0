package lantern.edge.port.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells operators of a load balancer that sends HAProxy's PROXY header. The client port has no use
 * for a client's address and does not read one, so every such connection fails.
 */
public final class ProxyProtocol {
  private static final System.Logger LOG = System.getLogger(ProxyProtocol.class.getName());
  private static final int START_BYTES = 6;
  private static final String VERSION_1 = "PROXY ";
  private static final String VERSION_2 = "\r\n\r\n\0\r";
  private static final AtomicLong QUIET_UNTIL_NANOS = new AtomicLong(System.nanoTime());

  private ProxyProtocol() {}

  /** Logs once a minute at most. Takes a connection's first bytes, and consumes none. */
  public static void warnIfHeader(ByteBuf first) {
    if (!isHeader(first)) return;
    long nowNanos = System.nanoTime();
    long quietUntil = QUIET_UNTIL_NANOS.get();
    if (nowNanos - quietUntil < 0) return;
    if (!QUIET_UNTIL_NANOS.compareAndSet(quietUntil, nowNanos + MINUTES.toNanos(1))) return;
    LOG.log(
        System.Logger.Level.WARNING,
        "connections that start with a PROXY protocol header fail; turn it off in the load balancer");
  }

  private static boolean isHeader(ByteBuf first) {
    if (first.readableBytes() < START_BYTES) return false;
    String start = first.toString(first.readerIndex(), START_BYTES, US_ASCII);
    return start.equals(VERSION_1) || start.equals(VERSION_2);
  }
}
