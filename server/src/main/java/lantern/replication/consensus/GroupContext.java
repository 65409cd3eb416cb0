package lantern.replication.consensus;

import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Levels;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Room;
import lantern.base.peer.Channel;
import lantern.base.topic.Epoch;
import lantern.replication.fence.Fence;
import lantern.replication.health.Health;

/** What the groups of one replica share. */
final class GroupContext {
  final ReplicaId self;
  final Topology topology;
  List<ReplicaId> neighbours = List.of();
  final Channel mesh;
  final Health health;
  final Retention retention;
  final RegionPolicy policy;
  final SettingsLog settings;
  final Witnesses witnesses;
  final Levels levels;
  final Supplier<Room> room;
  final RandomGenerator random;
  final Formation formation = new Formation(this);
  final CondemnedEpochs condemned = new CondemnedEpochs();
  final Tenures tenures = new Tenures(this);
  final Fence fence;

  /** Only to raise the term of a recovery, and to date an epoch. It may be wrong by any amount. */
  final LongSupplier wallMillis;

  /**
   * Ready, well, staying and with disk to spare. An unwilling replica still leads if no other can.
   */
  boolean willingToLead;

  /** How many lanes it leads or passes on. Leaders choose the forwarders that have fewest. */
  int lanesSent;

  /** The replicas that an operator has declared gone for good. */
  List<ReplicaId> gone = List.of();

  /** The operator wants to go on without them, even if they hold the only copy of some events. */
  boolean acceptsLoss;

  /** Most of a working region's voters, if this replica's config file lacks them. For good. */
  List<ReplicaId> goneOnWithout = List.of();

  GroupContext(
      ReplicaId self,
      Topology topology,
      Health health,
      Retention retention,
      Witnesses witnesses,
      Function<Fence.Logs, Fence> newFence,
      Levels levels,
      Supplier<Room> room,
      RandomGenerator random,
      LongSupplier wallMillis) {
    this.self = self;
    this.topology = topology;
    topology.follow(() -> neighbours = topology.neighbours(self));
    this.mesh = health.consensus();
    this.health = health;
    this.retention = retention;
    this.policy = new RegionPolicy(retention.policy(), topology, topology.regionOf(self));
    this.witnesses = witnesses;
    this.fence = newFence.apply(tenures);
    this.levels = levels;
    this.room = room;
    this.random = random;
    this.wallMillis = wallMillis;
    this.settings = new SettingsLog(this);
  }

  boolean reaches(ReplicaId id) {
    return id.equals(self) || mesh.link(id) != null;
  }

  Epoch drawEpoch() {
    return Epoch.dated(wallMillis.getAsLong(), drawName())
        .voidingOlderTokens(!formation.needsNoOrder());
  }

  /** For incarnations and join tokens: never 0, and in practice never the same twice. */
  long drawName() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
