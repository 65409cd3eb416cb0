package lantern.replication.relay.message;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When each stretch of a lane was the newest, so that a reader with a backlog can be told its true
 * lag. The lane's own clock would not do: it stands still while the home is down.
 */
public final class LagHistory {
  /** All that the home had committed by {@code asOfNanos} lies at or before the position. */
  public record Point(long position, long asOfNanos) {}

  private static final long STEP_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_POINTS = 512;

  /** Old points are thinned until the gap between two is about this fraction of their age. */
  private static final int PRECISION = 16;

  private List<Point> points = new ArrayList<>();

  public void add(Point point) {
    var newest = newest();
    if (newest != null && point.asOfNanos <= newest.asOfNanos) return;
    int size = points.size();
    if (size > 1 && points.getLast().asOfNanos - points.get(size - 2).asOfNanos < STEP_NANOS) {
      points.removeLast();
    }
    points.add(point);
    if (points.size() > MAX_POINTS) thin(point.asOfNanos);
  }

  public @Nullable Point newest() {
    return points.isEmpty() ? null : points.getLast();
  }

  /** The best that can be said to a reader who has the lane through this position. */
  public @Nullable Point through(long position) {
    for (int i = points.size() - 1; i >= 0; i--) {
      if (points.get(i).position <= position) return points.get(i);
    }
    return null;
  }

  public void clear() {
    points.clear();
  }

  private void thin(long newestNanos) {
    var kept = new ArrayList<Point>();
    for (var point : points) {
      long gapNanos = (newestNanos - point.asOfNanos) / PRECISION;
      if (kept.isEmpty() || point.asOfNanos - kept.getLast().asOfNanos >= gapNanos) kept.add(point);
    }
    points = kept;
  }
}
