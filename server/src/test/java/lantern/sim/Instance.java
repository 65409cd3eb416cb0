package lantern.sim;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.delivery.Delivery;
import lantern.log.Lane;
import lantern.replica.Controls.Change;
import lantern.replica.Replica;
import lantern.replica.ReplicaReport;
import lantern.topic.Freshness;

/** One run of the production cores on a machine, driven as the server drives them. */
final class Instance {
  private static final long TURN_NANOS = MICROSECONDS.toNanos(100);
  private static final long NEVER = Long.MAX_VALUE;

  final Machine machine;
  final Replica replica;
  final DatagramSocket socket;
  final ModelTopics topics;
  final List<Lane> lanes = new ArrayList<>();
  final Set<Wires.End> ends = new LinkedHashSet<>();

  private final World world;
  private final List<Runnable> unread = new ArrayList<>();
  private Delivery delivery;
  private long turnAtNanos = NEVER;
  private boolean syncing;
  private boolean ended;
  private int pauses;

  /** When it was last frozen, or its clock last jumped. */
  long disturbedAtNanos = -1;

  Instance(Machine machine) {
    this.machine = machine;
    this.world = machine.world;
    this.socket = new DatagramSocket(world, this);
    this.topics = new ModelTopics(world.topology);
    machine.logs.forEach(
        (id, log) -> lanes.add(new Lane(id, log, topics.add(id, new ModelIndex(id, log, this)))));
    if (world.slowReads && world.random.nextInt(4) == 0)
      machine.logs.values().forEach(log -> log.readSlowly(world.random::nextBoolean));
    this.replica =
        new Replica(
            machine.id,
            world.topology,
            world.settings.retention(),
            lanes,
            (peer, service) -> world.wires.dial(this, peer, service),
            socket,
            () -> machine.room,
            world.random.split(),
            nowNanos());
    wake();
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
      input.run();
      wake();
    }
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
    machine.logs.values().forEach(log -> log.readSlowly(null));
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
    turnAtNanos = NEVER;
    long nowNanos = nowNanos();
    long waitNanos = replica.turn(nowNanos) - nowNanos;
    topics.flush();
    if (delivery != null && delivery.work(nowNanos)) waitNanos = 0;
    planTurn(world.time.nowNanos() + Math.max(waitNanos, 0) + TURN_NANOS);
    if (!syncing && hasUnsynced()) {
      syncing = true;
      world.time.after(
          machine.syncNanos / 2 + world.random.nextLong(machine.syncNanos),
          () -> input(this::sync));
    }
    for (var watcher : world.watchers) {
      if (!ended) watcher.turned(this);
    }
  }

  private boolean hasUnsynced() {
    for (var lane : lanes) {
      if (lane.id().home().equals(machine.region) && machine.logs.get(lane.id()).hasUnsynced())
        return true;
    }
    return false;
  }

  /** Other homes' lanes reach the disk only now and then, as the kernel sees fit. */
  private void sync() {
    syncing = false;
    boolean writeBack = world.random.nextInt(50) == 0;
    machine.logs.forEach(
        (lane, log) -> {
          boolean home = lane.home().equals(machine.region);
          if (home) world.judge.synced(machine, log, log.syncedThrough());
          if (home || writeBack) log.sync();
        });
  }
}
