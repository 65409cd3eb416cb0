package lantern.node.cli;

import java.util.List;
import java.util.regex.Pattern;
import lantern.base.config.Config;

/** A folder that {@code lantern init} fills for replicas, and whom its certificates name. */
record KeyFolder(String name, String peerName, List<String> clientHosts) {
  /** A StatefulSet's pods all mount one secret, so they share their region's folder. */
  static KeyFolder of(Config.Replica replica) {
    String id = replica.id().name();
    String region = replica.region().name();
    var pod =
        Pattern.compile(Pattern.quote(id + "." + region) + "(\\.[^.]+\\.svc\\..+)")
            .matcher(replica.peer().getHostString());
    if (!pod.matches()) return new KeyFolder(id, id, List.of(replica.client().getHostString()));
    String everyPod = "*." + region + pod.group(1);
    String service = region + "-clients" + pod.group(1);
    return new KeyFolder(region, everyPod, List.of("localhost", everyPod, service));
  }

  boolean isForPods() {
    return peerName.startsWith("*.");
  }
}
