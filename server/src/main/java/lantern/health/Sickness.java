package lantern.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether this replica should hold duties. It falls sick when its work waits far longer than on
 * most neighbours. A wait that they share is the load's doing, and moving duties would only add to
 * it. It is well once it has kept up with them for a probation, which doubles with each relapse.
 */
final class Sickness {
  private static final Limit SLOW_PROCESSOR = new Limit(3, MILLISECONDS.toNanos(10));
  private static final Limit SLOW_DISK = new Limit(3, MILLISECONDS.toNanos(100));

  /** So a wait that is 10 ms too long takes 1.5 s to prove, and a single pause must be 300 ms. */
  private static final long CLEAR_EXCESS_NANOS = MILLISECONDS.toNanos(60);

  private static final long PROVEN_IN_NANOS = MILLISECONDS.toNanos(250);

  /** Far stricter, since a slow host with no duties may wait little. It still waits the most. */
  private static final Limit KEEPING_UP = new Limit(2, MICROSECONDS.toNanos(500));

  private static final long KEEP_UP_FOR_NANOS = SECONDS.toNanos(4);
  private static final long PROBATION_MIN_NANOS = SECONDS.toNanos(8);

  /** After this long it is tried again, even if it has not quite kept up. */
  private static final long PROBATION_MAX_NANOS = SECONDS.toNanos(128);

  private final Evidence slowProcessor;
  private final Evidence slowDisk;
  private final Evidence keepingUp;
  private Stall cause = Stall.NONE;
  private long provenAtNanos;
  private long wellSinceNanos;
  private long probationNanos = PROBATION_MIN_NANOS;

  Sickness(long nowNanos) {
    this.slowProcessor = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
    this.slowDisk = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
    this.keepingUp = new Evidence(KEEPING_UP.marginNanos() / 2, KEEP_UP_FOR_NANOS, nowNanos);
    this.wellSinceNanos = nowNanos - PROBATION_MAX_NANOS;
  }

  /**
   * @param found what makes it sick whatever its waits, if anything
   */
  void judge(Waits own, Waits usual, Stall found, long nowNanos) {
    long ownNanos = own.processorNanos();
    slowProcessor.note(SLOW_PROCESSOR.excessNanos(ownNanos, usual.processorNanos()), nowNanos);
    slowDisk.note(SLOW_DISK.excessNanos(own.diskNanos(), usual.diskNanos()), nowNanos);
    keepingUp.note(-KEEPING_UP.excessNanos(ownNanos, usual.processorNanos()), nowNanos);
    var proven = found == Stall.HUNG_DISK ? found : provenOr(found);
    if (proven != Stall.NONE) {
      if (cause == Stall.NONE) startProbation(nowNanos);
      cause = proven;
      provenAtNanos = nowNanos;
    } else if (cause != Stall.NONE && isProbationOver(nowNanos)) {
      cause = Stall.NONE;
      wellSinceNanos = nowNanos;
    }
  }

  /** Why it is sick, through its probation too. */
  Stall cause() {
    return cause;
  }

  private Stall provenOr(Stall otherwise) {
    if (slowProcessor.isProof()) return Stall.PROCESSOR;
    return slowDisk.isProof() ? Stall.SLOW_DISK : otherwise;
  }

  private void startProbation(long nowNanos) {
    boolean isRelapse = nowNanos - wellSinceNanos < PROBATION_MAX_NANOS;
    probationNanos =
        isRelapse ? Math.min(2 * probationNanos, PROBATION_MAX_NANOS) : PROBATION_MIN_NANOS;
  }

  private boolean isProbationOver(long nowNanos) {
    return nowNanos - provenAtNanos >= (keepingUp.isProof() ? probationNanos : PROBATION_MAX_NANOS);
  }
}
