package lantern.replication.fence;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.FolderLife;
import lantern.base.cluster.FolderLife.Seen;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * Which life each home is in, as far as this process can tell. A number is <b>known</b> once two
 * sources state it: this replica's config file, and another's file or a log. So neither one wrong
 * file nor one stray folder ends a home. A life that most of a region's folders have <b>seen</b>
 * outlasts any file. Any thread may ask for a number.
 */
final class KnownLives {
  private static final System.Logger LOG = System.getLogger(KnownLives.class.getName());

  private final ReplicaId self;
  private final Region region;
  private final Topology topology;
  private final int place;

  /** The folder has just been copied or marked, so its logs alone bar nobody. */
  private final boolean mayBeADrills;

  private volatile Lives known = Lives.UNSTATED;
  private volatile Lives logged = Lives.UNSTATED;
  private volatile Lives used = Lives.UNSTATED;
  private volatile Lives seen;
  private final Map<ReplicaId, List<HomeLife>> byNeighbour = new HashMap<>();

  KnownLives(ReplicaId self, Topology topology, FolderLife.Store folder, int place) {
    this.self = self;
    this.region = topology.regionOf(self);
    this.place = place;
    this.seen = folder.kept().seen().at(place);
    this.topology = topology;
    this.mayBeADrills = folder.wasCopy();
  }

  int of(Region home) {
    return known.of(home);
  }

  /** The only life of another home that this replica works with. One source is enough for that. */
  int admitted(Region home) {
    int stated = Math.max(topology.life(home), of(home));
    return mayBeADrills ? stated : Math.max(stated, logged.of(home));
  }

  /** Takes the number in this replica's copy of another home's log. */
  void noteLogged(Region home, int life) {
    if (life != logged.of(home)) logged = logged.with(home, life);
    second(home, life);
  }

  /** A home that no other region copies has no other witness that a number is spent. */
  void noteUsed(Region home, int life) {
    if (life > used.of(home)) used = used.with(home, life);
  }

  /** Takes a number that something other than this replica's config file states. */
  void second(Region home, int life) {
    learn(home, Math.min(life, topology.life(home)));
  }

  /** Takes a number that a caller knows. It counts only as far as this replica's log agrees. */
  void secondLog(Region home, int life) {
    if (!mayBeADrills) learn(home, Math.min(life, logged.of(home)));
  }

  void noteSeen(ReplicaId neighbour, List<HomeLife> lives) {
    if (!neighbour.equals(self)) byNeighbour.put(neighbour, lives);
  }

  /** Gives what the folder should record. */
  Seen reviewSeen() {
    var listed = topology.replicas(region);
    byNeighbour.keySet().retainAll(listed);
    for (var home : topology.regions()) {
      int life = Math.max(seen.of(home), Math.min(of(home), usedOf(home)));
      if (life > seen.of(home)) seen = seen.with(home, life);
      if (life > of(home) && 2 * (1 + neighboursThatSaw(home, life)) > listed.size())
        learn(home, life);
    }
    return seen.equals(Lives.UNSTATED) ? Seen.NONE : new Seen(seen, place);
  }

  private long neighboursThatSaw(Region home, int life) {
    return byNeighbour.values().stream()
        .flatMap(List::stream)
        .filter(it -> it.home().equals(home) && it.seen() >= life)
        .count();
  }

  /** Whether its folder has seen a life that is not known yet. */
  boolean needsNeighbours() {
    return topology.regions().stream().anyMatch(it -> seen.of(it) > of(it));
  }

  private int usedOf(Region home) {
    return Math.max(used.of(home), logged.of(home));
  }

  void learn(Region home, int life) {
    if (life <= of(home) || !topology.has(home)) return;
    known = known.with(home, life);
    LOG.log(System.Logger.Level.INFO, "{0} is in life {1}", home, String.valueOf(life));
  }

  List<HomeLife> raised() {
    return topology.regions().stream()
        .map(it -> new HomeLife(it, topology.life(it), of(it), usedOf(it), seen.of(it)))
        .filter(it -> !it.equals(HomeLife.first(it.home())))
        .toList();
  }
}
