package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.sim.Judge.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;

/** Holds every replica against the fence's promise: old machines stop, and no other does. */
final class FenceJudge implements Watcher {
  private static final long PROMISED_NANOS = SECONDS.toNanos(5);
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(10);

  private record Reach(Instance process, Region region) {}

  private final World world;

  /** The old machines whose fence has reached their disks. */
  private final Set<Machine> fencedForGood = new HashSet<>();

  /** Until a region has confirmed it, a home that began with no confirmation may have to stop. */
  private final Set<Machine> confirmed = new HashSet<>();

  private Map<Reach, Long> reachesSinceNanos = Map.of();
  private boolean isSurveying;

  FenceJudge(World world) {
    this.world = world;
  }

  /** A machine has gone on to commit an entry. */
  void committed(Machine machine, LaneId lane) {
    if (!lane.home().equals(machine.region) || !machine.isUp()) return;
    require(!machine.process.isFenced(), "no fenced folder commits again");
  }

  /** A process is given a publish. Gives the check for its outcomes. */
  Consumer<List<Outcome>> asked(Program via, List<Draft> drafts) {
    if (!(via.host instanceof Machine machine) || machine.isOld || world.oldMachines.isEmpty())
      return _ -> {};
    var known = drafts.stream().map(it -> knownIn(machine.region, it.topic().home())).toList();
    return outcomes -> {
      for (int i = 0; i < known.size(); i++) {
        require(
            !(outcomes.get(i) instanceof Outcome.Stored stored)
                || world.judge.lifeOf(stored.cursor().epoch()) >= known.get(i),
            "a region that knows of a new home passes no publish to an old one");
      }
    };
  }

  /** A publish may go through any neighbour, so this is what all that run know. */
  private int knownIn(Region region, Region home) {
    return world.in(region).stream()
        .filter(Machine::isUp)
        .mapToInt(it -> it.process.replica.fence().known(home))
        .min()
        .orElseThrow();
  }

  @Override
  public void turned(Instance process) {
    var machine = process.machine;
    boolean isFenced = process.isFenced();
    require(!isFenced || !process.isReady(), "a fenced replica serves nobody");
    if (!machine.isOld) {
      if (process.replica.fence().shown().isConfirmed()) confirmed.add(machine);
      else if (!machine.hasCommittedItsHome()) confirmed.remove(machine);
      require(!isFenced || isMisplaced(process), "a sound home is never fenced");
      return;
    }
    require(isFenced || !fencedForGood.contains(machine), "a fence outlasts restarts");
    if (process.disk.life().kept().isFenced() && fencedForGood.add(machine))
      world.count("old machines fenced");
    if (!isSurveying) survey();
  }

  /** The script gave it a wrong file, or a folder that does not show the present life. */
  private boolean isMisplaced(Instance process) {
    var machine = process.machine;
    int present = world.topology.life(machine.region);
    if (process.topology.life(machine.region) != present) return true;
    if (present == Lives.FIRST) return false;
    if (world.orders.waivedConfirmationFor(machine) && !confirmed.contains(machine)) return true;
    var folder = process.disk.life().kept();
    // An empty folder stops while it records the number that its file has just been given.
    if (!machine.hasCommittedItsHome() && !folder.isFenced()) return true;
    return folder.number() < present
        && (machine.hasOldFolder || machine.wasDamaged || !machine.hasCommittedItsHome());
  }

  /** Whether the promise covers it: its life has ended, and its file lists a region of today. */
  boolean mustBeFenced(Machine old) {
    return old.isUp()
        && old.process.life() < world.topology.life(old.region)
        && world.topology.regions().stream()
            .anyMatch(it -> !it.equals(old.region) && world.machines.containsAll(listed(old, it)));
  }

  private void survey() {
    isSurveying = true;
    long nowNanos = world.time.nowNanos();
    var reaches = new HashMap<Reach, Long>();
    for (var machine : world.oldMachines) {
      if (!isAwake(machine) || machine.process.isFenced()) continue;
      for (var region : world.topology.regions()) {
        if (region.equals(machine.region) || !reachesOneThatKnows(machine, region)) continue;
        var reach = new Reach(machine.process, region);
        reaches.put(reach, reachesSinceNanos.getOrDefault(reach, nowNanos));
        require(
            nowNanos - reaches.get(reach) < PROMISED_NANOS || !world.settings.steadyClocks(),
            "an old machine is fenced within 5 s of reaching a region that knows of the new home");
      }
    }
    reachesSinceNanos = reaches;
    world.time.after(SURVEY_NANOS, this::survey);
  }

  /** It has sound paths to most of the replicas that its file lists there, and all those know. */
  private boolean reachesOneThatKnows(Machine old, Region region) {
    var listed = listed(old, region);
    var running = listed.stream().filter(FenceJudge::isAwake).toList();
    return 2 * running.size() > listed.size()
        && running.stream()
            .allMatch(
                it ->
                    isSound(old, it)
                        && !world.wires.path(old, it).hasStaleName
                        && isSound(it, old)
                        && it.process.replica.fence().known(old.region) > old.process.life());
  }

  private static List<Machine> listed(Machine by, Region region) {
    return by.process.topology.replicas(region).stream().map(by::find).toList();
  }

  private boolean isSound(Machine from, Machine to) {
    var path = world.wires.path(from, to);
    return path.cuts == 0 && path.extraNanos == 0 && path.bottleneck == null;
  }

  private static boolean isAwake(Machine machine) {
    return machine.isUp() && !machine.process.isPaused();
  }
}
