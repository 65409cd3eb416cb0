package lantern.replication.fence;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;

/**
 * Which life each home is in, as far as this process can tell. A number is <b>known</b> once two
 * sources state it: this replica's config file, and another's file or a log. So neither one wrong
 * file nor one stray folder ends a home. Nothing here is stored. Any thread may ask.
 */
final class KnownLives {
  private static final System.Logger LOG = System.getLogger(KnownLives.class.getName());

  private final Topology topology;
  private final boolean mayBeADrills;
  private final Map<Region, Integer> known = new ConcurrentHashMap<>();
  private final Map<Region, Integer> logged = new ConcurrentHashMap<>();

  /**
   * @param mayBeADrills the folder has just been copied or marked, so its logs alone bar nobody
   */
  KnownLives(Topology topology, boolean mayBeADrills) {
    this.topology = topology;
    this.mayBeADrills = mayBeADrills;
    // A region that is removed and added again starts afresh.
    topology.follow(() -> known.keySet().retainAll(topology.regions()));
  }

  int of(Region home) {
    return known.getOrDefault(home, Lives.FIRST);
  }

  /** The only life of another home that this replica works with. One source is enough for that. */
  int admitted(Region home) {
    int stated = Math.max(topology.life(home), of(home));
    return mayBeADrills ? stated : Math.max(stated, logged.getOrDefault(home, Lives.FIRST));
  }

  /** Takes the number in this replica's copy of another home's log. */
  void noteLogged(Region home, int life) {
    logged.put(home, life);
    second(home, life);
  }

  /** Takes a number that something other than this replica's config file states. */
  void second(Region home, int life) {
    learn(home, Math.min(life, topology.life(home)));
  }

  void learn(Region home, int life) {
    if (life <= of(home) || !topology.has(home)) return;
    known.put(home, life);
    LOG.log(System.Logger.Level.INFO, "{0} is in life {1}", home, String.valueOf(life));
  }

  List<HomeLife> raised() {
    return topology.regions().stream()
        .map(
            it -> new HomeLife(it, topology.life(it), of(it), logged.getOrDefault(it, Lives.FIRST)))
        .filter(it -> !it.equals(HomeLife.first(it.home())))
        .toList();
  }
}
