package lantern.sim.cost;

import java.util.ArrayList;
import java.util.List;
import lantern.base.config.HeapPlan;
import lantern.edge.port.PortRules;
import lantern.edge.port.limits.PortLimits;
import lantern.sim.Instance;

/**
 * A replica's client port, wired to its core as in {@code Server} and {@code ClientPort}. The
 * product's rules are told the real numbers that the simulated viewers stand for.
 */
final class PaidPort {
  final Instance process;
  final Processor processor;
  final PortRules rules;
  final Scoreboard scores;
  final PaidDoor door;
  final List<PaidShard> shards = new ArrayList<>();

  private int dealt;

  PaidPort(Instance process, Scoreboard scores) {
    this.process = process;
    this.processor = process.host.processor;
    this.scores = scores;
    this.rules = new PortRules(processor.cores(), processor::usedNanos, process.nowNanos());
    var plan = HeapPlan.ofReplica(process.host.world.heapBytes, processor.cores());
    var limits = PortLimits.of(plan, Long.MAX_VALUE, true);
    this.door = new PaidDoor(process, limits.publishBytes());
    for (int i = 0; i < limits.shards(); i++) shards.add(new PaidShard(this, limits));
    process.replica.watchViewers(
        () ->
            shards.stream().flatMapToLong(it -> it.delivery.mostServedAsOfNanos().stream()).min());
    process.replica.countViewers(this::realViewers);
    process.replica.watchLobby(
        () -> shards.stream().mapToLong(PaidShard::lobbyWaitNanos).max().orElse(0));
  }

  PaidShard nextShard() {
    return shards.get(dealt++ % shards.size());
  }

  private long realViewers() {
    return shards.stream().mapToLong(PaidShard::viewers).sum() * processor.scale;
  }
}
