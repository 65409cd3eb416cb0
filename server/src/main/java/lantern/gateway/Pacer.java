package lantern.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.publish.Publisher;

/**
 * Makes a publishers' loop work in beats while many publishes overlap. Waking a thread costs more
 * than reading a request, and requests are stored in batches anyway, so between beats the loop
 * sleeps where neither a socket nor an answer wakes it. A lone publisher never waits.
 */
final class Pacer implements Publisher {
  private static final long BEAT_NANOS = MILLISECONDS.toNanos(2);
  private static final int MANY = 3;

  private record Request(List<Draft> drafts, Consumer<List<Outcome>> answer) {}

  private final Publisher publisher;
  private final Executor loop;
  private final AtomicInteger inFlight = new AtomicInteger();
  private final List<Request> read = new ArrayList<>();
  private long beatNanos = System.nanoTime();

  Pacer(Publisher publisher, Executor loop) {
    this.publisher = publisher;
    this.loop = loop;
  }

  /** Call it on the loop. */
  @Override
  public void publish(List<Draft> drafts, Consumer<List<Outcome>> answer) {
    inFlight.incrementAndGet();
    if (read.isEmpty()) loop.execute(this::handOver);
    read.add(new Request(drafts, answer));
  }

  /** Runs once the loop has read every socket that was ready, so the replica is woken once. */
  private void handOver() {
    for (Request request : read) {
      publisher.publish(
          request.drafts,
          outcomes -> {
            inFlight.decrementAndGet();
            request.answer.accept(outcomes);
          });
    }
    read.clear();
    if (inFlight.get() < MANY) return;
    LockSupport.parkNanos(beatNanos + BEAT_NANOS - System.nanoTime());
    beatNanos = System.nanoTime();
  }
}
