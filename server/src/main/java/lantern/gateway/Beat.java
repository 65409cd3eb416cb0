package lantern.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.publish.Publisher;

/**
 * Trades one loop's publishes for their answers, a beat at a time. Waking a thread costs more than
 * reading a request, and requests are stored in batches anyway. So a beat comes when the loop has
 * read every socket that was ready, or sooner if that takes long. While many publishes overlap, a
 * publishers' loop then sleeps where neither a socket nor an answer wakes it. A lone publisher
 * never waits.
 *
 * <p>It belongs to the loop, on which it also answers.
 */
final class Beat implements Publisher {
  private static final long BEAT_NANOS = MILLISECONDS.toNanos(2);

  /** While the loop is behind, larger batches leave it more of the processor. */
  private static final long BUSY_BEAT_NANOS = MILLISECONDS.toNanos(15);

  private static final int MANY = 3;

  private record Request(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {}

  private record Answer(Request request, List<Outcome> outcomes) {}

  private final Publisher publisher;
  private final Executor loop;
  private final boolean maySleep;
  private final Runnable afterAnswers;
  private final List<Request> read = new ArrayList<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isQueued = new AtomicBoolean();
  private int inFlight;
  private long beatNanos = System.nanoTime();
  private boolean isReading;
  private boolean isBeating;
  private long polledAtNanos;

  /**
   * @param afterAnswers runs in each beat, and may publish
   */
  Beat(Publisher publisher, Executor loop, boolean maySleep, Runnable afterAnswers) {
    this.publisher = publisher;
    this.loop = loop;
    this.maySleep = maySleep;
    this.afterAnswers = afterAnswers;
  }

  /**
   * When the loop began on the sockets that it is now reading. Their bytes have waited since then
   * at least, in the kernel.
   */
  long polledAtNanos() {
    if (!isReading) polledAtNanos = System.nanoTime();
    isReading = true;
    wake();
    return polledAtNanos;
  }

  @Override
  public void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
    read.add(new Request(drafts, askedAtNanos, answer));
  }

  /** Asks for a beat. Safe on any thread. */
  void wake() {
    if (!isQueued.get() && !isQueued.getAndSet(true)) loop.execute(this::afterReading);
  }

  /** Call it between one socket and the next. */
  void beatIfDue() {
    if (!isReading || isBeating) return;
    if (System.nanoTime() - Math.max(beatNanos, polledAtNanos) > BUSY_BEAT_NANOS) beat();
  }

  private void afterReading() {
    isQueued.set(false);
    boolean hasRead = isReading;
    long lastBeatNanos = beatNanos;
    isReading = false;
    beat();
    if (!maySleep || !hasRead || inFlight < MANY) return;
    LockSupport.parkNanos(lastBeatNanos + BEAT_NANOS - System.nanoTime());
    beatNanos = System.nanoTime();
  }

  private void beat() {
    isBeating = true;
    if (isReading) beatNanos = System.nanoTime();
    while (answers.poll() instanceof Answer(Request request, List<Outcome> outcomes)) {
      inFlight--;
      request.answer.accept(outcomes);
    }
    afterAnswers.run();
    inFlight += read.size();
    for (Request request : read) {
      publisher.publish(
          request.drafts,
          request.askedAtNanos,
          outcomes -> {
            answers.add(new Answer(request, outcomes));
            wake();
          });
    }
    read.clear();
    isBeating = false;
  }
}
