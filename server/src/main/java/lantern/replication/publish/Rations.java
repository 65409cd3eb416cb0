package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.function.Supplier;
import lantern.base.fairness.RecentUse;
import lantern.base.fairness.Shares;
import lantern.base.meter.Usage;
import lantern.base.topic.Topic;

/** Shares one of the replica's tables among the projects that write to a lane. */
final class Rations {
  /** As long as a key is remembered. */
  private static final long HALF_LIFE_NANOS = MINUTES.toNanos(5);

  /** A lane sees about this small a part of what a project does. */
  private final int lanes;

  private final Supplier<Usage> table;
  private final RecentUse<String> projects;
  private long used;
  private long max;

  Rations(Supplier<Usage> table, int lanes, long nowNanos) {
    this.lanes = lanes;
    this.table = table;
    this.projects = new RecentUse<>(HALF_LIFE_NANOS, nowNanos);
  }

  /** Call it before each batch. */
  void update(long nowNanos) {
    var usage = table.get();
    used = usage.used();
    max = usage.max();
    projects.advanceTo(nowNanos);
  }

  boolean admits(Topic topic) {
    long left = max - used;
    return Shares.admits(used, left) || Shares.admits(lanes * projects.of(topic.project()), left);
  }

  void charge(Topic topic, int entries) {
    used += entries;
    // Counting costs a lookup an event, and until the table is half full nobody needs the answer.
    if (entries > 0 && used > max / 2) projects.add(topic.project(), entries);
  }
}
