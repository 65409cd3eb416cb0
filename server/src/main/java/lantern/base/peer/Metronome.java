package lantern.base.peer;

import java.util.function.LongSupplier;

/**
 * Lets a stage run at most once in each beat. Waking the next thread costs more than the work that
 * it is handed, so under load work waits for company. After a quiet beat it goes at once.
 *
 * <p>Beats begin at multiples of their length on the monotonic clock. So all the stages of a
 * process share them, and one stage's output finds the next stage's beat unspent.
 */
public final class Metronome {
  private final LongSupplier beatNanos;
  private long dueAtNanos = Long.MIN_VALUE;

  /** See {@link Tempo}. */
  Metronome(LongSupplier beatNanos) {
    this.beatNanos = beatNanos;
  }

  /** The next multiple of a period. Timers that are set by this share their wake-ups. */
  public static long next(long periodNanos, long nowNanos) {
    return (Math.floorDiv(nowNanos, periodNanos) + 1) * periodNanos;
  }

  /** When the first beat after this time begins. */
  public long after(long nanos) {
    return next(beatNanos.getAsLong(), nanos);
  }

  public boolean isDue(long nowNanos) {
    return nowNanos >= dueAtNanos;
  }

  /** Says that the stage has run in the present beat. */
  public void spend(long nowNanos) {
    dueAtNanos = after(nowNanos);
  }

  /** When the beat that was last spent ends. */
  public long dueAtNanos() {
    return dueAtNanos;
  }

  /** By then the stage before this one has had its part of the beat that begins at that time. */
  public long offbeatOf(long startNanos) {
    return startNanos + beatNanos.getAsLong() / 2;
  }
}
