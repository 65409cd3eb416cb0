package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/**
 * Asks a home how many notices it has sent, for a process whose own copy is behind. The question is
 * a publish that names a wrong number. So it passes any backlog, and stores nothing.
 */
final class NoticeCount {
  private static final long ASK_EVERY_NANOS = MILLISECONDS.toNanos(500);

  private final Revocations all;
  private final List<Draft> question;
  private @Nullable Outcome answer;
  private long sent = -1;
  private long countedNanos;
  private long askedNanos;
  private long asked;
  private long hadWhenAsked;
  private boolean isAsking;
  private boolean wasEverCounted;

  NoticeCount(Region home, Revocations all) {
    this.all = all;
    var wrongSeq = OptionalLong.of(Draft.MAX_RESET_SEQ);
    this.question =
        List.of(new Draft(Revocation.noticesOf(home), new byte[] {'0'}, null, wrongSeq));
  }

  /**
   * Does nothing while a question is under way, or one was just asked.
   *
   * @param notices how many the process has taken
   */
  void ask(long notices) {
    if (isAsking || (answer != null && all.nowNanos() - askedNanos < ASK_EVERY_NANOS)) return;
    askedNanos = all.nowNanos();
    isAsking = true;
    hadWhenAsked = notices;
    long number = ++asked;
    all.publisher.publish(
        question, all.nowNanos(), told -> all.heads.post(() -> take(number, told.getFirst())));
  }

  /** Drops the answer, and any that is on its way. */
  void forget() {
    answer = null;
    sent = -1;
    isAsking = false;
    asked++;
  }

  /** Whether the home has said, since that moment, that it has sent no more than so many. */
  boolean isAtMost(long notices, long sinceNanos) {
    return sent >= 0 && sent <= notices && countedNanos - sinceNanos >= 0;
  }

  /** No home takes revocations yet. A process that has just started may say so wrongly. */
  boolean isBeforeUpgrade() {
    return answer == Outcome.Refused.NOT_UPGRADED && !wasEverCounted;
  }

  boolean hasFailed() {
    return answer != null && !(answer instanceof Outcome.WrongSeq);
  }

  boolean isAbove(long notices) {
    return sent > notices;
  }

  private void take(long number, Outcome outcome) {
    if (number != asked) return;
    isAsking = false;
    answer = outcome;
    if (outcome instanceof Outcome.WrongSeq(long head)) {
      // A home with fewer has lost its history, and the process may lack any of the new one.
      sent = head < hadWhenAsked ? Long.MAX_VALUE : head;
      wasEverCounted = true;
      countedNanos = all.nowNanos();
    }
  }
}
