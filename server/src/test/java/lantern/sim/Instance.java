package lantern.sim;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.delivery.Delivery;
import lantern.disk.Disk;
import lantern.index.Indexes;
import lantern.log.Lane;
import lantern.replica.Controls.Change;
import lantern.replica.Replica;
import lantern.replica.ReplicaReport;
import lantern.topic.Freshness;
import lantern.topic.Topics;

/** One run of the production cores on a machine, driven as the server drives them. */
final class Instance {
  private static final long TURN_NANOS = MICROSECONDS.toNanos(100);
  private static final long NEVER = Long.MAX_VALUE;

  final Machine machine;
  final Replica replica;
  final DatagramSocket socket;
  final Disk disk;
  final Indexes indexes;
  final Topics topics;
  final List<Lane> lanes = new ArrayList<>();
  final Set<Wires.End> ends = new LinkedHashSet<>();

  private final World world;
  private final List<Runnable> unread = new ArrayList<>();
  private Delivery delivery;
  private long turnAtNanos = NEVER;
  private boolean ended;
  private int pauses;

  /** When it was last frozen, or its clock last jumped. */
  long disturbedAtNanos = -1;

  Instance(Machine machine) throws IOException {
    this.machine = machine;
    this.world = machine.world;
    this.socket = new DatagramSocket(world, this);
    world.acting = machine;
    var workers = new SteppedWorkers(this);
    machine.disk.volume.device = workers;
    machine.logs.clear();
    try {
      this.disk = machine.disk.open(workers, machine.id, world.topology, this::noteDisk);
      var retention = world.settings.retention().retention();
      this.indexes =
          Indexes.open(
              disk, machine.region, world.topology, retention, world.indexLimits, this::wake);
    } catch (IOException refusal) {
      ended = true;
      machine.disk.volume.closeFiles();
      throw refusal;
    }
    this.topics = indexes.topics();
    for (var id : world.topology.lanes()) {
      machine.logs.put(id, new WatchedLog(machine, id, disk.log(id)));
      lanes.add(new Lane(id, machine.logs.get(id), indexes.of(id)));
    }
    this.replica =
        new Replica(
            machine.id,
            world.topology,
            world.settings.retention(),
            lanes,
            (peer, service) -> world.wires.dial(this, peer, service),
            socket,
            disk::room,
            world.random.split(),
            nowNanos());
    noteDisk();
    workers.isOpen = true;
  }

  long nowNanos() {
    return machine.nowNanos();
  }

  Lane lane(LaneId id) {
    return lanes.stream().filter(lane -> lane.id().equals(id)).findFirst().orElseThrow();
  }

  ReplicaReport report() {
    return replica.report(nowNanos());
  }

  void traceState() {
    world.trace(report().toString());
    for (var lane : lanes) {
      var log = lane.log();
      world.trace(
          "%s holds %s of epoch %s from %d, committed %d, expired %d, applied %d, whole at %d, damaged at %d"
              .formatted(
                  machine,
                  lane.id(),
                  log.last().epoch(),
                  log.firstPosition(),
                  log.committedThrough(),
                  log.last().expiredThrough(),
                  lane.index().appliedThrough(),
                  lane.index().wholeAtPosition(),
                  log.damagedPosition().orElse(0)));
    }
  }

  Optional<String> change(Change change) {
    return replica.change(change, nowNanos());
  }

  Freshness.Standing standing(Region home) {
    return replica.standing(home, nowNanos());
  }

  /** Started with its first client, since most replicas of a run never have one. */
  Delivery delivery() {
    if (delivery == null) {
      delivery = new Delivery(topics, this::standing, 2000, this::wake, nowNanos());
    }
    return delivery;
  }

  /** Runs something on the core thread, now or when the process thaws. A turn follows. */
  void input(Runnable input) {
    if (ended) return;
    if (pauses > 0) {
      unread.add(input);
    } else {
      world.acting = machine;
      input.run();
      wake();
    }
  }

  /** Runs a worker's step, now or when the process thaws. */
  void whenAwake(Runnable step) {
    if (ended) return;
    if (pauses > 0) unread.add(() -> world.time.after(0, () -> whenAwake(step)));
    else step.run();
  }

  void pause() {
    pauses++;
    disturbedAtNanos = world.time.nowNanos();
  }

  /** The timers may fire before the sockets are read, or after. */
  void resume() {
    disturbedAtNanos = world.time.nowNanos();
    if (--pauses > 0 || ended) return;
    turnAtNanos = NEVER;
    if (world.random.nextBoolean()) turn();
    var waiting = List.copyOf(unread);
    unread.clear();
    waiting.forEach(this::input);
    wake();
  }

  boolean isPaused() {
    return pauses > 0;
  }

  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    indexes.close();
    machine.disk.volume.closeFiles();
  }

  private void wake() {
    planTurn(world.time.nowNanos() + TURN_NANOS);
  }

  private void planTurn(long atNanos) {
    if (atNanos >= turnAtNanos) return;
    turnAtNanos = atNanos;
    world.time.at(
        atNanos,
        () -> {
          if (turnAtNanos == atNanos && !ended && pauses == 0) turn();
        });
  }

  private void turn() {
    world.acting = machine;
    turnAtNanos = NEVER;
    long nowNanos = nowNanos();
    long waitNanos = replica.turn(nowNanos) - nowNanos;
    disk.flush();
    indexes.flush();
    if (delivery != null && delivery.work(nowNanos)) waitNanos = 0;
    planTurn(world.time.nowNanos() + Math.max(waitNanos, 0) + TURN_NANOS);
    for (var watcher : world.watchers) {
      if (!ended) watcher.turned(this);
    }
  }

  private void noteDisk() {
    machine.logs.values().forEach(WatchedLog::showSynced);
    wake();
  }
}
