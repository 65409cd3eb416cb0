package lantern.base.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;

/**
 * Lets a stage run at most once in each beat. Waking the next thread costs more than the work that
 * it is handed, so under load work waits for company. After a quiet beat it goes at once.
 *
 * <p>Beats begin at multiples of their length on the monotonic clock. So all the stages of a
 * process share them, and one stage's output finds the next stage's beat unspent.
 */
public final class Metronome {
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(5);

  /** For what a publisher waits for, since a publish crosses five such stages in a row. */
  public static final long HURRIED_NANOS = MILLISECONDS.toNanos(2);

  private final long beatNanos;
  private long dueAtNanos = Long.MIN_VALUE;

  private Metronome(long beatNanos) {
    this.beatNanos = beatNanos;
  }

  /** A region with columns has a longer beat, since each one there costs packets of slices too. */
  public static Metronome of(Topology topology, Region region) {
    return new Metronome(SHORTEST_NANOS * (topology.columns(region).size() > 1 ? 2 : 1));
  }

  /** For a stage on a commit's path. A small region has few of those, and keeps its beat. */
  public Metronome hurried() {
    return new Metronome(beatNanos > SHORTEST_NANOS ? HURRIED_NANOS : beatNanos);
  }

  /** The next multiple of a period. Timers that are set by this share their wake-ups. */
  public static long next(long periodNanos, long nowNanos) {
    return (Math.floorDiv(nowNanos, periodNanos) + 1) * periodNanos;
  }

  /** When the first beat after this time begins. */
  public long after(long nanos) {
    return next(beatNanos, nanos);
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
    return startNanos + beatNanos / 2;
  }
}
