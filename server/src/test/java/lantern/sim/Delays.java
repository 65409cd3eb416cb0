package lantern.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;

/** Times each batch of one home, from its commit there to its commit on each other replica. */
public final class Delays implements Watcher {
  private static final long SECOND = 1_000_000_000;

  private record Batch(LaneId lane, long position) {}

  private record Copy(Machine machine, LaneId lane) {}

  private final World world;
  private final Region home;
  private final Map<Copy, Long> seenThrough = new HashMap<>();
  private final Map<Batch, Long> committedAtNanos = new HashMap<>();
  private final Map<Machine, Map<Batch, Long>> delays = new HashMap<>();

  public Delays(World world, Region home) {
    this.world = world;
    this.home = home;
    world.watchers.add(this);
  }

  @Override
  public void turned(Instance process) {
    long nowNanos = world.time.nowNanos();
    for (var lane : process.lanes) {
      if (!lane.id().home().equals(home)) continue;
      long through = lane.log().committedThrough();
      Long seen = seenThrough.put(new Copy(process.machine, lane.id()), through);
      for (long position = seen == null ? through : seen; position++ < through; ) {
        var batch = new Batch(lane.id(), position);
        if (!process.machine.region.equals(home)) {
          Long atNanos = committedAtNanos.get(batch);
          if (atNanos != null) of(process.machine).put(batch, nowNanos - atNanos);
        } else if (lane.log().recent(position).map(Entry::eventCount).orElse(0) > 0) {
          committedAtNanos.putIfAbsent(batch, nowNanos);
        }
      }
    }
  }

  /**
   * The highest p99 of any of these replicas, over the batches of any 5 s between two times. One
   * that has not arrived counts as arriving now.
   */
  public long worstP99Millis(List<Machine> machines, long fromNanos, long untilNanos) {
    long worst = 0;
    for (long start = fromNanos; start + 5 * SECOND <= untilNanos; start += SECOND) {
      for (var machine : machines) {
        var window = new ArrayList<Long>();
        for (var batch : committedAtNanos.entrySet()) {
          long atNanos = batch.getValue();
          if (atNanos < start || atNanos >= start + 5 * SECOND) continue;
          window.add(of(machine).getOrDefault(batch.getKey(), world.time.nowNanos() - atNanos));
        }
        window.sort(null);
        worst = Math.max(worst, window.get(window.size() * 99 / 100));
      }
    }
    return worst / 1_000_000;
  }

  private Map<Batch, Long> of(Machine machine) {
    return delays.computeIfAbsent(machine, _ -> new HashMap<>());
  }
}
