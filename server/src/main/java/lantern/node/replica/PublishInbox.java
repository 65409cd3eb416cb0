package lantern.node.replica;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.peer.Metronome;
import lantern.base.peer.Tempo;

/**
 * Carries publishes from other threads to the core. While several overlap, the core collects them
 * once a beat, so that they share a wake-up, a packet to their leader and its reply. A client that
 * sends one at a time never waits. Those who publish here bound the bytes that they have in flight.
 */
public final class PublishInbox implements PublishService {
  /** With this many unanswered, their senders are not waiting for each other. */
  private static final int SEVERAL = 3;

  /** A request of this many events is worth a wake-up by itself. */
  private static final int LARGE = 64;

  /** So that a flood of publishes cannot keep the core from its links. */
  private static final int MAX_PER_TURN = 1024;

  /** The core's way in. */
  public interface Core {
    void publish(
        List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer, long nowNanos);
  }

  private record Waiting(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {}

  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final Core core;
  private final Metronome beat;
  private final Runnable wake;
  private int unanswered;

  /** The core will come by itself at the next beat. */
  private volatile boolean isGathering;

  public PublishInbox(Core core, Tempo tempo, Runnable wake) {
    this.core = core;
    this.beat = tempo.hurried();
    this.wake = wake;
  }

  /** Safe on any thread. */
  @Override
  public void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
    waiting.add(new Waiting(drafts, askedAtNanos, answer));
    if (drafts.size() >= LARGE) isGathering = false;
    if (!isGathering) wake.run();
  }

  /** Starts the core's turn, and returns the latest time for the next. */
  public long collect(long nowNanos) {
    if (isGathering && !beat.isDue(nowNanos)) return beat.dueAtNanos();
    // In this order, a publish either is seen here or wakes the core.
    isGathering = false;
    int taken = 0;
    for (; taken < MAX_PER_TURN && waiting.poll() instanceof Waiting next; taken++) {
      unanswered++;
      core.publish(
          next.drafts, next.askedAtNanos, next.answer.andThen(_ -> unanswered--), nowNanos);
    }
    if (taken == MAX_PER_TURN) return nowNanos;
    if (taken == 0 || unanswered < SEVERAL) return Long.MAX_VALUE;
    beat.spend(nowNanos);
    isGathering = true;
    return beat.dueAtNanos();
  }
}
