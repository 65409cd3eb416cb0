package lantern.lab.dev;

import java.util.List;
import java.util.Locale;
import lantern.base.cluster.Region;
import lantern.lab.dev.wan.DevWan;

/** The answer to {@code GET /dev/state}, and to every order. */
record DevState(List<Replica> replicas, List<Link> links, List<Egress> egresses) {
  record Egress(String region, double capMbit) {}

  record Replica(
      String id, String region, boolean gateway, String state, String client, String admin) {
    static Replica of(ReplicaProcess process) {
      return new Replica(
          process.id().name(),
          process.region().name(),
          process.isGateway(),
          process.state().name().toLowerCase(Locale.ROOT),
          process.clientUrl().toString(),
          process.adminUrl().toString());
    }
  }

  record Link(
      String a,
      String b,
      boolean cut,
      int delayMs,
      int usualDelayMs,
      double capMbit,
      double lossPercent,
      double rivalMbit) {
    static Link of(DevWan wan, Region a, Region b) {
      var now = wan.conditions(a, b);
      return new Link(
          a.name(),
          b.name(),
          now.cut(),
          now.delayMs(),
          wan.usual(a, b).delayMs(),
          now.capMbit(),
          now.lossPercent(),
          wan.rivalMbit(a, b));
    }
  }

  static DevState of(DevCluster cluster) {
    return new DevState(
        cluster.processes().stream().map(Replica::of).toList(),
        cluster.links().stream()
            .map(ends -> Link.of(cluster.wan(), ends.getFirst(), ends.getLast()))
            .toList(),
        cluster.regions().stream()
            .map(region -> new Egress(region.name(), cluster.wan().egressMbit(region)))
            .toList());
  }
}
