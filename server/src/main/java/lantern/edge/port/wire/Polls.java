package lantern.edge.port.wire;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.FastThreadLocal;

/** Tells a subscribers' thread whether it keeps up with its sockets. Only Linux says no. */
public final class Polls {
  /** Between turns of delivery, so that thousands of clients arriving or leaving do not stop it. */
  static final int SOCKETS_AT_A_TIME = 32;

  private static final FastThreadLocal<Boolean> WAS_FULL = new FastThreadLocal<>();

  private Polls() {}

  /** Whether this thread's last poll left sockets that were ready. */
  public static boolean areBehind() {
    return Boolean.TRUE.equals(WAS_FULL.get());
  }

  /** Netty's own {@link SelectStrategy}, which also notes what the poll found. */
  static int poll(IntSupplier readyNow, boolean hasTasks) throws Exception {
    int ready = hasTasks ? readyNow.get() : SelectStrategy.SELECT;
    WAS_FULL.set(ready >= SOCKETS_AT_A_TIME);
    return ready;
  }
}
