package lantern.edge.port.publishing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;

/**
 * Trades one loop's publishes for their answers, a beat at a time. Waking a thread costs more than
 * reading a request, and requests are stored in batches anyway. So a beat comes when the loop has
 * read every socket that was ready, or sooner if that takes long. While many publishes overlap, a
 * publishers' loop then sleeps where neither a socket nor an answer wakes it. A lone publisher
 * never waits.
 *
 * <p>It belongs to the loop, on which it also answers.
 */
public final class PublishBeat implements PublishService {
  private static final long BEAT_NANOS = MILLISECONDS.toNanos(2);

  /** As a pass goes on, beats slow to this: larger batches leave the loop more of the processor. */
  private static final long BUSY_BEAT_NANOS = MILLISECONDS.toNanos(15);

  private static final int MANY = 3;

  // Of one pass over the sockets that are ready.
  private static final int FEW_REQUESTS = 200;
  private static final int MANY_REQUESTS = 1500;
  private static final long LONG_PASS_NANOS = MILLISECONDS.toNanos(200);

  private record Request(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {}

  private record Answer(Request request, List<Outcome> outcomes) {}

  private final PublishService publisher;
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
  private long polledAtNanos = beatNanos;
  private long passedAtNanos = beatNanos;
  private long lastPassNanos;
  private int requests;

  /**
   * @param afterAnswers runs in each beat, and may publish
   */
  public PublishBeat(
      PublishService publisher, Executor loop, boolean maySleep, Runnable afterAnswers) {
    this.publisher = publisher;
    this.loop = loop;
    this.maySleep = maySleep;
    this.afterAnswers = afterAnswers;
  }

  /** Call it for each request that is read. */
  public void noteRequest() {
    if (!isReading) {
      long lastPolledAtNanos = polledAtNanos;
      polledAtNanos = System.nanoTime();
      boolean hasRested = polledAtNanos - passedAtNanos > BUSY_BEAT_NANOS;
      lastPassNanos = hasRested ? 0 : polledAtNanos - lastPolledAtNanos;
      requests = 0;
    }
    isReading = true;
    requests++;
    wake();
  }

  /**
   * Since when the request that is being read has waited in the kernel, at least. A pass with few
   * requests is long only if the thread was held up, which refusing them would not mend.
   */
  public long cameAtNanos() {
    return isReading && requests > FEW_REQUESTS ? polledAtNanos : System.nanoTime();
  }

  /** How much longer it may have waited, while the loop made its last pass. */
  long lastPassNanos() {
    return lastPassNanos;
  }

  /** Requests come faster than the loop can read them, so the queue is in the kernel. */
  public boolean isBehind() {
    return isReading
        && requests > MANY_REQUESTS
        && System.nanoTime() - polledAtNanos > LONG_PASS_NANOS;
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
  public void beatIfDue() {
    if (!isReading || isBeating) return;
    long sinceNanos = Math.max(beatNanos, polledAtNanos);
    long gapNanos = Math.clamp(sinceNanos - polledAtNanos, BEAT_NANOS, BUSY_BEAT_NANOS);
    if (System.nanoTime() - sinceNanos > gapNanos) beat();
  }

  private void afterReading() {
    isQueued.set(false);
    boolean hasRead = isReading;
    long lastBeatNanos = beatNanos;
    isReading = false;
    beat();
    if (hasRead) passedAtNanos = System.nanoTime();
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
