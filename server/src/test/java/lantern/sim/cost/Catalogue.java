package lantern.sim.cost;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.topic.Topic;
import lantern.sim.World;

/** The scene's topics. A few are far busier than the rest, and others far more watched. */
final class Catalogue {
  private static final double SKEW = 0.6;
  private static final int TOPICS_EACH = 6;

  /** Many viewers have it open. */
  final Topic board;

  private final World world;
  private final double boardShare;
  private final Map<Region, List<Topic>> busiestFirst = new LinkedHashMap<>();
  private final List<Topic> mostWatchedFirst = new ArrayList<>();

  Catalogue(World world, int topics, double boardShare) {
    this.boardShare = boardShare;
    this.world = world;
    var homes = world.topology.regions();
    for (var home : homes) {
      var own = IntStream.range(0, topics / homes.size()).mapToObj(i -> topic(home, "card", i));
      busiestFirst.put(home, own.toList());
      mostWatchedFirst.addAll(busiestFirst.get(home));
    }
    Collections.shuffle(mostWatchedFirst, world.random);
    board = topic(homes.getLast(), "wall", 0);
  }

  static Topic unreadTopicOf(LaneId lane, Topology topology) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> topic(lane.home(), "ballast", i))
        .filter(topic -> topic.lane(topology).equals(lane))
        .findFirst()
        .orElseThrow();
  }

  /** About so many, since the mean may be no whole number. */
  List<Topic> drawEvents(Region home, double mean) {
    return IntStream.range(0, (int) (mean + world.random.nextDouble()))
        .mapToObj(_ -> draw(busiestFirst.get(home)))
        .toList();
  }

  List<Topic> drawPage() {
    var topics = new LinkedHashSet<Topic>();
    if (world.random.nextDouble() < boardShare) topics.add(board);
    while (topics.size() < TOPICS_EACH) topics.add(draw(mostWatchedFirst));
    return List.copyOf(topics);
  }

  private Topic draw(List<Topic> ranked) {
    return ranked.get((int) (ranked.size() * Math.pow(world.random.nextDouble(), 1 / (1 - SKEW))));
  }

  /** All are in one project, or a door would spare the light ones and refuse only ballast. */
  private static Topic topic(Region home, String kind, int number) {
    return Topic.parse(home + "/project/" + kind + number).orElseThrow();
  }
}
