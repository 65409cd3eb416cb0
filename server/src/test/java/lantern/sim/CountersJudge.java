package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Epoch;
import lantern.replication.relay.Inspection;
import lantern.replication.relay.message.Ranges;

/** Requires that no two running replicas of a region have counted one entry as new to it. */
public final class CountersJudge implements Watcher {
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(250);

  private record History(LaneId lane, Epoch epoch) {}

  private final World world;
  private long surveyAtNanos;

  public CountersJudge(World world) {
    this.world = world;
  }

  @Override
  public void turned(Instance process) {
    if (world.time.nowNanos() < surveyAtNanos || !world.settings.steadyClocks()) return;
    surveyAtNanos = world.time.nowNanos() + SURVEY_NANOS;
    for (var region : world.topology.regions()) {
      var counted = new HashMap<History, Ranges>();
      for (var machine : world.in(region)) if (machine.isUp()) add(machine, counted);
    }
  }

  private void add(Machine machine, Map<History, Ranges> counted) {
    for (var lane : machine.process.lanes) {
      var history = new History(lane.id(), lane.committed().epoch());
      var earlier = counted.computeIfAbsent(history, _ -> new Ranges());
      for (var range : Inspection.admitted(RelayJudge.relay(machine), lane.id())) {
        var twice = earlier.within(range.from(), range.until());
        if (!twice.isEmpty())
          Judge.require(
              false,
              "an entry is admitted once: %s of %s at %s".formatted(twice, lane.id(), machine));
        earlier.add(range.from(), range.until());
      }
    }
  }
}
