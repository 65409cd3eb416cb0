package lantern.base.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;

/**
 * How long a process's beats are. A stage costs about the same whatever it finds, so a replica of a
 * large region slows down while it is short of processor time: it would wait longer for a processor
 * than a quicker beat saves. See journal/a-slower-beat-on-a-full-host.md. Safe on any thread.
 */
public final class Tempo {
  /** For what a publisher waits for, since a publish crosses five such stages in a row. */
  public static final long HURRIED_NANOS = MILLISECONDS.toNanos(2);

  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(5);

  /** Each beat of a region with columns costs packets of slices too. */
  private static final long LARGE_NANOS = 2 * SHORTEST_NANOS;

  /** Of its processors' time, as used by the replica or withheld from it. */
  private static final double SLOW_FROM_SHARE = 0.45;

  private final boolean isLarge;
  private volatile boolean isSlow;

  public Tempo(Topology topology, Region region) {
    this.isLarge = topology.columns(region).size() > 1;
  }

  /** Takes the share of its processors' time that has lately been used or withheld. */
  public void noteSpent(double share) {
    isSlow = isLarge && share > SLOW_FROM_SHARE;
  }

  /** By how many times beats, and the gaps between a busy leader's batches, are now longer. */
  public int stretch() {
    return isSlow ? 2 : 1;
  }

  public Metronome metronome() {
    return new Metronome(() -> isLarge ? stretch() * LARGE_NANOS : SHORTEST_NANOS);
  }

  /** For a stage on a commit's path. A small region has few of those, and keeps its beat. */
  public Metronome hurried() {
    return new Metronome(() -> !isLarge ? SHORTEST_NANOS : isSlow ? LARGE_NANOS : HURRIED_NANOS);
  }
}
