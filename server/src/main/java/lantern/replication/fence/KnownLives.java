package lantern.replication.fence;

import java.util.List;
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
  private volatile Lives known = Lives.UNSTATED;
  private volatile Lives logged = Lives.UNSTATED;
  private volatile Lives used = Lives.UNSTATED;

  /**
   * @param mayBeADrills the folder has just been copied or marked, so its logs alone bar nobody
   */
  KnownLives(Topology topology, boolean mayBeADrills) {
    this.topology = topology;
    this.mayBeADrills = mayBeADrills;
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

  void learn(Region home, int life) {
    if (life <= of(home) || !topology.has(home)) return;
    known = known.with(home, life);
    LOG.log(System.Logger.Level.INFO, "{0} is in life {1}", home, String.valueOf(life));
  }

  List<HomeLife> raised() {
    return topology.regions().stream()
        .map(
            it -> new HomeLife(it, topology.life(it), of(it), Math.max(used.of(it), logged.of(it))))
        .filter(it -> !it.equals(HomeLife.first(it.home())))
        .toList();
  }
}
