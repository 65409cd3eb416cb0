package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The evidence that this replica's work waits far longer than on most neighbours. A wait that they
 * share is the load's doing, and moving duties would only add to it.
 */
final class Slowness {
  private static final Limit SLOW_PROCESSOR = new Limit(3, MILLISECONDS.toNanos(10));
  private static final Limit SLOW_DISK = new Limit(3, MILLISECONDS.toNanos(100));

  /** So a wait that is 10 ms too long takes 1.5 s to prove, and a single pause must be 300 ms. */
  private static final long CLEAR_EXCESS_NANOS = MILLISECONDS.toNanos(60);

  private static final long PROVEN_IN_NANOS = MILLISECONDS.toNanos(250);

  /**
   * While some neighbours are strained too, proof takes 2 s at least, since any of them may be
   * next.
   */
  private static final long STRAINED_EXCESS_NANOS = CLEAR_EXCESS_NANOS / 8;

  /**
   * Among neighbours that hardly wait, a move costs little. A mean of 1 ms is then worth one: it is
   * a stall of 45 ms in every second.
   */
  private static final Limit SLOW_AMONG_QUICK = new Limit(10, MICROSECONDS.toNanos(400));

  private static final long CLEAR_AMONG_QUICK_NANOS = SLOW_AMONG_QUICK.marginNanos() / 2;
  private static final long SLOW_AMONG_QUICK_FOR_NANOS = SECONDS.toNanos(3);

  /** A process that has just started is that slow while it compiles. */
  private static final long WARM_UP_NANOS = SECONDS.toNanos(15);

  /** Far stricter, since a slow host with no duties may wait little. It still waits the most. */
  private static final Limit KEEPING_UP = new Limit(1, MICROSECONDS.toNanos(300));

  private static final long KEEP_UP_FOR_NANOS = SECONDS.toNanos(4);

  private final Evidence slowProcessor;
  private final Evidence slowAmongQuick;
  private final Evidence slowDisk;
  private final Evidence keepingUp;
  private final long warmAtNanos;

  Slowness(long nowNanos) {
    this.slowProcessor = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
    this.slowAmongQuick =
        new Evidence(CLEAR_AMONG_QUICK_NANOS, SLOW_AMONG_QUICK_FOR_NANOS, nowNanos);
    this.warmAtNanos = nowNanos + WARM_UP_NANOS;
    this.slowDisk = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
    this.keepingUp = new Evidence(KEEPING_UP.marginNanos() / 2, KEEP_UP_FOR_NANOS, nowNanos);
  }

  /**
   * @param isExcused its waits have a cause that is no fault of the host's
   * @param price how many times the usual proof of a slow processor it takes
   */
  void note(HostJudge.OwnFigures own, Usual usual, boolean isExcused, int price, long nowNanos) {
    var waits = isExcused ? Waits.NONE : own.waits();
    long ownNanos = waits.processorNanos();
    var median = usual.median();
    long excessNanos = priced(excessNanos(ownNanos, own.duties(), usual), price);
    slowProcessor.note(
        usual.areSomeStrained() ? Math.min(excessNanos, STRAINED_EXCESS_NANOS) : excessNanos,
        nowNanos);
    boolean isComparable = nowNanos >= warmAtNanos && own.duties() <= Math.max(1, usual.duties());
    long amongQuickNanos =
        SLOW_AMONG_QUICK.excessNanos(isComparable ? ownNanos : 0, usual.barNanos());
    slowAmongQuick.note(
        priced(Math.min(amongQuickNanos, CLEAR_AMONG_QUICK_NANOS), price), nowNanos);
    slowDisk.note(SLOW_DISK.excessNanos(waits.diskNanos(), median.diskNanos()), nowNanos);
    keepingUp.note(
        -KEEPING_UP.excessNanos(own.waits().processorNanos(), median.processorNanos()), nowNanos);
  }

  Stall proven() {
    if (slowProcessor.isProof() || slowAmongQuick.isProof()) return Stall.PROCESSOR;
    return slowDisk.isProof() ? Stall.SLOW_DISK : Stall.NONE;
  }

  boolean isKeepingUp() {
    return keepingUp.isProof();
  }

  /** Its work waits too long even while the process runs, and its neighbours have time to spare. */
  static boolean isStarved(HostJudge.OwnFigures own, Usual usual) {
    return !usual.areSomeStrained() && excessNanos(own.runningWaitNanos(), own.duties(), usual) > 0;
  }

  /**
   * A wait grows faster than the load, so an heir with twice the duties may wait four times as
   * long.
   */
  private static long excessNanos(long ownNanos, int duties, Usual usual) {
    double load = usual.duties() == 0 ? 1 : Math.max(1, (double) duties / usual.duties());
    return SLOW_PROCESSOR.excessNanos((long) (ownNanos / load / load), usual.barNanos());
  }

  /** Proof still fades at the usual pace, so that separate hiccups do not add up. */
  private static long priced(long excessNanos, int price) {
    return Math.min(excessNanos, excessNanos / price);
  }
}
