package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import lantern.sim.Host;
import lantern.sim.Timeline;
import org.HdrHistogram.Histogram;

/** What clients saw, second by second. Its counts are of simulated viewers and events. */
final class Scoreboard {
  enum Count {
    DELIVERED,
    REFUSED,
    RETRIED,
    /** Viewers that were being served, and lost their connection for any of the next three. */
    DROPPED,
    SHED,
    SPREAD,
    TIMED_OUT,
    TURNED_AWAY,
    HANDSHAKES,
    LOG_READS,
    STATUS_FRAMES
  }

  /** Its histograms are of ms from publish to delivery. */
  static final class Second {
    /** Events that were published while their viewer was connected, as the generator times. */
    final Histogram live = new Histogram(2);

    /** Those of them on hosts that are not {@link #troubled}. */
    final Histogram onWellHosts = new Histogram(2);

    /** Those too that a viewer missed while it had no connection. */
    final Histogram withMissed = new Histogram(2);

    /** From publish to acknowledgement. */
    final Histogram acks = new Histogram(2);

    final long[] counts = new long[Count.values().length];
  }

  private static final int WINDOW_SECONDS = 5;

  /** The numbers of the hosts that are being starved, or just were. */
  final BitSet troubled = new BitSet();

  private final Timeline time;
  private final List<Second> seconds = new ArrayList<>();

  Scoreboard(Timeline time) {
    this.time = time;
  }

  int second() {
    return (int) NANOSECONDS.toSeconds(time.nowNanos());
  }

  void add(Count count, long times) {
    at(second()).counts[count.ordinal()] += times;
  }

  void delivered(Host from, long nanos, boolean isLive) {
    add(Count.DELIVERED, 1);
    var now = at(second());
    long millis = NANOSECONDS.toMillis(nanos);
    now.withMissed.recordValue(millis);
    if (isLive) now.live.recordValue(millis);
    if (isLive && !troubled.get(from.number)) now.onWellHosts.recordValue(millis);
  }

  void acknowledged(long nanos) {
    at(second()).acks.recordValue(NANOSECONDS.toMillis(nanos));
  }

  long sum(Count count, int from, int until) {
    long sum = 0;
    for (int i = from; i < until; i++) sum += at(i).counts[count.ordinal()];
    return sum;
  }

  long p99Millis(Function<Second, Histogram> kind, int from, int until) {
    var all = new Histogram(2);
    for (int i = from; i < until; i++) all.add(kind.apply(at(i)));
    return all.getValueAtPercentile(99);
  }

  /** Of the worst 5 s. */
  long worstP99Millis(Function<Second, Histogram> kind, int from, int until) {
    long worst = 0;
    for (int i = from; i + WINDOW_SECONDS <= until; i++)
      worst = Math.max(worst, p99Millis(kind, i, i + WINDOW_SECONDS));
    return worst;
  }

  private Second at(int second) {
    while (seconds.size() <= second) seconds.add(new Second());
    return seconds.get(second);
  }
}
