package lantern.lab.dev;

import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import lantern.base.cluster.Region;

/** What {@code lantern dev} prints once the cluster is ready. Scripts wait for the last line. */
final class Welcome {
  private Welcome() {}

  static String text(DevCluster cluster, URI console, String orderPrefix) {
    var token = cluster.token();
    var home = cluster.regions().getFirst();
    var far = cluster.regions().getLast();
    var fault = home.equals(far) ? "kill " + home + "-1" : "cut " + home + " " + far;
    var header = token.isPresent() ? " -H \"Authorization: Bearer $LANTERN_TOKEN\"" : "";
    return """

        %s
        %s
        Listen in %s, then publish in %s from another terminal:
          curl -N%s '%s/v1/events?topic=%s/demo'
          curl%s %s/v1/publish -d '{"topic":"%s/demo","data":"hello"}'

        Watch it and break it in the console, or with: %s %s
        Ctrl-C stops the cluster and keeps its data.

        Ready: %s"""
        .formatted(
            cluster.regions().stream()
                .map(region -> addresses(cluster, region))
                .collect(Collectors.joining("\n")),
            token.map(jwt -> "\nexport LANTERN_TOKEN=" + jwt + "\n").orElse(""),
            far,
            home,
            header,
            entrance(cluster, far),
            home,
            header,
            entrance(cluster, home),
            home,
            orderPrefix,
            fault,
            console);
  }

  private static String addresses(DevCluster cluster, Region region) {
    var gateways = gateways(cluster, region);
    String replicas = line(region.name(), cluster.replicas(region));
    return gateways.isEmpty() ? replicas : replicas + "\n" + line(" gateways", gateways);
  }

  private static String line(String label, List<ReplicaProcess> processes) {
    var urls = processes.stream().map(process -> process.clientUrl().toString());
    return "  %-9s %s".formatted(label, urls.collect(Collectors.joining("  ")));
  }

  private static URI entrance(DevCluster cluster, Region region) {
    var gateways = gateways(cluster, region);
    return (gateways.isEmpty() ? cluster.replicas(region) : gateways).getFirst().clientUrl();
  }

  private static List<ReplicaProcess> gateways(DevCluster cluster, Region region) {
    return cluster.gateways().stream().filter(one -> one.region().equals(region)).toList();
  }
}
