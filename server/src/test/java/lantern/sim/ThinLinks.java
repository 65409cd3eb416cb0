package lantern.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import lantern.replication.relay.Inspection;

/** Random faults, while no link into the furthest regions has room for a whole lane. */
public final class ThinLinks {
  private static final int FEED = 500_000;

  private ThinLinks() {}

  public static Map<String, Long> run(long seed) {
    var random = new SplittableRandom(seed);
    int regions = random.nextInt(3, 5);
    var sizes = Stream.generate(() -> random.nextInt(1, 4)).limit(regions).toArray(Integer[]::new);
    var settings = Settings.of(sizes).withLanes(random.nextInt(1, 3));
    var feeds = Feeds.justStarted(settings, seed);
    var world = feeds.world;
    return Seeds.play(
        seed,
        settings,
        world,
        () -> {
          feeds.run(3).loadUnevenly(FEED);
          var lane = world.topology.lanes(feeds.home).getFirst();
          world.view(world.topicsOf(lane), world.in(regions - 1));
          var lifts = new ArrayList<Runnable>();
          for (int to = 2; to < regions; to++) {
            for (int from = 0; from < regions; from++) {
              long rate = (long) (FEED * random.nextDouble(0.5, 0.95));
              if (from != to) lifts.add(SharedCap.cap(world, world.in(from), world.in(to), rate));
            }
          }
          runCountingSplits(feeds, 8);
          var nemesis = new Nemesis(world);
          runCountingSplits(feeds, 15);
          nemesis.heal();
          runCountingSplits(feeds, 5);
          lifts.forEach(Runnable::run);
          world.requireProgress(world.machines);
          return world.counts;
        });
  }

  private static void runCountingSplits(Feeds feeds, int seconds) {
    for (int second = 0; second < seconds; second++) {
      feeds.world.runFor(Duration.ofSeconds(1));
      if (feeds.world.machines.stream().anyMatch(it -> isSplitAt(feeds, it)))
        feeds.world.count("seconds with a lane in stripes");
    }
  }

  /** Whether that replica has been told to take some lane of the home over several links. */
  public static boolean isSplitAt(Feeds feeds, Machine machine) {
    return machine.isUp()
        && feeds.world.topology.lanes(feeds.home).stream()
            .anyMatch(lane -> Inspection.isSplit(RelayJudge.relay(machine), lane));
  }
}
