package lantern.outbox;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import lantern.client.Event;
import lantern.client.Publisher;
import lantern.client.Receipt;

/**
 * Keeps all homes' questions about many topics under the token's limit. A refusal would cost
 * seconds, and delay rows and heartbeats too.
 */
final class TokenPace {
  private static final double SHARE_OF_LIMIT = 0.95;
  private static final long BURST_NANOS = 500_000_000;

  interface Paced {
    /** Waits for its turn first. */
    CompletableFuture<Receipt> publish(Event event);
  }

  private final DoubleSupplier eventsPerSecond;

  /** Guarded by this. */
  private long nextNanos = System.nanoTime();

  TokenPace(DoubleSupplier eventsPerSecond) {
    this.eventsPerSecond = eventsPerSecond;
  }

  Paced of(Publisher publisher) {
    return event -> {
      LockSupport.parkNanos(takeTurn());
      return publisher.publish(event);
    };
  }

  /** Returns the nanoseconds until it comes. */
  private synchronized long takeTurn() {
    long nowNanos = System.nanoTime();
    long waitNanos = Math.max(nextNanos - nowNanos, -BURST_NANOS);
    nextNanos =
        nowNanos + waitNanos + (long) (1e9 / SHARE_OF_LIMIT / eventsPerSecond.getAsDouble());
    return waitNanos;
  }
}
