package lantern.lab.bench.load;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * When a thread looks at its sockets. Being woken costs more than reading an event, so a thread
 * that has just read naps until its next look is due, and then reads all that has come.
 */
final class ReadingPace implements SelectStrategy {
  /** A thread that finds nothing after such a nap sleeps on its sockets, and is woken at once. */
  private static final long CALM_MICROS = 2000;

  /** For a thread that never sleeps on its sockets. */
  private static final long POLLING_MICROS = 200;

  private final boolean polls;
  private final long napNanos;
  private long lookedNanos;
  private boolean hasRead;

  ReadingPace(boolean polls) {
    this.polls = polls;
    this.napNanos = 1000 * (polls ? POLLING_MICROS : CALM_MICROS);
  }

  void read() {
    hasRead = true;
  }

  @Override
  public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
    if (hasTasks) return readySockets.get();
    if (!hasRead && !polls) return SELECT;
    hasRead = false;
    LockSupport.parkNanos(lookedNanos + napNanos - System.nanoTime());
    lookedNanos = System.nanoTime();
    return readySockets.get();
  }
}
