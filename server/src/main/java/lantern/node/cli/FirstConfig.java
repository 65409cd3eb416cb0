package lantern.node.cli;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import lantern.base.cluster.LaneCounts;
import lantern.base.config.ConfigException;
import lantern.base.config.Notation;

/** The config file that {@code lantern init} starts a cluster with. */
final class FirstConfig {
  static final String POD_DOMAIN = "lantern.svc.cluster.local";

  private static final Pattern PODS = Pattern.compile("([1-9]\\d?)(?:,([a-z0-9-]+\\.svc\\..+))?");
  private static final String SETTINGS =
      """
      cluster: lantern-%08x
      # A home's count can never change once it has formed.
      lanes: %d
      retention: 10m
      max_hold: 30m
      drain: 20s
      auth: {hmac_secret_file: jwt.key, admin_key: {public: admin.pem, private: admin.key}}
      # Browsers do not trust this cluster's own authority. For them, replace these two files.
      client_tls: {cert: client-cert.pem, key: client-key.pem}
      peer_tls: {ca: ca.pem, cert: peer-cert.pem, key: peer-key.pem}
      regions:
      """;

  private final StringBuilder text = new StringBuilder();
  private final Map<String, Integer> countByRegion = new HashMap<>();
  private final Map<String, Integer> countByHost = new HashMap<>();

  private FirstConfig() {}

  /** Takes the values of {@code --region} and of {@code --pods}. */
  static String of(List<String> regions, List<String> pods) {
    var config = new FirstConfig();
    if (regions.isEmpty() && pods.isEmpty()) {
      config.addRegion("--region", "local=127.0.0.1,127.0.0.1,127.0.0.1", config::addMachines);
    }
    regions.forEach(value -> config.addRegion("--region", value, config::addMachines));
    pods.forEach(value -> config.addRegion("--pods", value, config::addPods));
    int lanes = LaneCounts.recommended(Collections.max(config.countByRegion.values()));
    return SETTINGS.formatted(ThreadLocalRandom.current().nextInt(), lanes) + config.text;
  }

  private void addRegion(String option, String value, BiConsumer<String, String> addReplicas) {
    String[] nameAndRest = value.split("=", 2);
    try {
      String name = Notation.name(nameAndRest[0]);
      text.append("  ").append(name).append(":\n");
      addReplicas.accept(name, nameAndRest.length < 2 ? "" : nameAndRest[1]);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(option + " " + value + ": " + e.getMessage());
    }
  }

  private void addMachines(String region, String hosts) {
    if (hosts.isEmpty()) throw new IllegalArgumentException("expected NAME=HOST,...");
    int number = 0;
    for (String host : hosts.split(",", -1)) addReplica(region, region + "-" + ++number, host);
  }

  private void addPods(String region, String countAndDomain) {
    var parts = PODS.matcher(countAndDomain);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected a count and perhaps a domain, as in lisbon=3 or lisbon=3," + POD_DOMAIN);
    }
    if (!region.matches("[a-z]([a-z0-9-]{0,38}[a-z0-9])?")) {
      throw new IllegalArgumentException(
          "Kubernetes needs a name of up to 40 small letters, digits and dashes, a letter first");
    }
    if (region.matches("y|n|yes|no|on|off|true|false|null")) {
      throw new IllegalArgumentException("Helm would not read that name as text; choose another");
    }
    String domain = parts.group(2) == null ? POD_DOMAIN : parts.group(2);
    for (int ordinal = 0; ordinal < Integer.parseInt(parts.group(1)); ordinal++) {
      String id = region + "-" + ordinal;
      addReplica(region, id, String.join(".", id, region, domain));
    }
  }

  /** Replicas that share a host get the next ports up. */
  private void addReplica(String region, String id, String host) {
    countByRegion.merge(region, 1, Integer::sum);
    int offset = countByHost.merge(host, 1, Integer::sum) - 1;
    text.append(
        "    - {id: %s, client: \"%s\", peer: \"%s\", admin: \"%s\"}\n"
            .formatted(
                id,
                address(host, 8080 + offset),
                address(host, 7400 + offset),
                address(host, 9400 + offset)));
  }

  private static String address(String host, int port) {
    return Notation.hostAndPort(Notation.address(host + ":" + port));
  }
}
