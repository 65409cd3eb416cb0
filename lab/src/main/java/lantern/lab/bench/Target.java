package lantern.lab.bench;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.config.Notation;
import lantern.lab.bench.load.ClientCredentials;
import lantern.lab.bench.load.RunPlan;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.load.RunPlan.Site;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what is put under load, and how to get in. */
final class Target {
  private static final Pattern ANY = Pattern.compile(".*");

  @Option(names = "--config", paramLabel = "FILE", description = "The cluster's config file.")
  private @Nullable Path configFile;

  @Option(names = "--view-on", paramLabel = "REGEX", description = "Replicas that get viewers.")
  private Pattern viewOn = ANY;

  @Option(
      names = "--publish-on",
      paramLabel = "REGEX",
      description = "Replicas that get publishes. A home with none is left idle.")
  private Pattern publishOn = ANY;

  @Option(
      names = "--gateways",
      paramLabel = "REGION=HOST:PORT,...",
      description = "Gateways that get a region's viewers, in place of its replicas.")
  private Map<String, String> gateways = new HashMap<>();

  @Option(
      names = "--token",
      defaultValue = "${env:LANTERN_TOKEN}",
      description = "For all topics. Not needed if the config has an HMAC secret.")
  private @Nullable String token;

  @Option(
      names = "--trust",
      paramLabel = "PEM",
      description = "Certificates to trust. Default: the config's client_tls certificate.")
  private @Nullable Path trust;

  // Off, since it would show tokens to an eavesdropper. Turn it on where there can be none. It
  // halves a return's cost, and takes a quarter off a viewer's: see journal/a-cheaper-generator.md.
  @Option(
      names = "--private-network",
      description = "Viewers use a cheap TLS that keeps no secrets, as they do on 127.x.x.x.")
  private boolean privateNetwork;

  @Option(
      names = "--peer",
      paramLabel = "nats|jetstream|nchan VIEW PUBLISH",
      hideParamSyntax = true,
      arity = "3",
      description = "Load another kind of server, at these two HOST:PORT addresses, to compare.")
  private List<String> peer = new ArrayList<>();

  RunPlan.Dialect dialect() {
    return switch (peer.isEmpty() ? "" : peer.getFirst()) {
      case "" -> RunPlan.Dialect.LANTERN;
      case "nats" -> RunPlan.Dialect.NATS;
      case "jetstream" -> RunPlan.Dialect.JETSTREAM;
      case "nchan" -> RunPlan.Dialect.NCHAN;
      default -> throw new ConfigException("--peer takes nats, jetstream or nchan");
    };
  }

  List<Site> sites() {
    if (!peer.isEmpty()) {
      return List.of(
          new Site("home", addresses("home", peer.get(1)), addresses("home", peer.get(2))));
    }
    Config config = config();
    gateways.keySet().forEach(config::region);
    var sites = new ArrayList<Site>();
    for (Region region : config.topology().regions()) {
      List<Config.Replica> replicas = config.in(region);
      String listed = gateways.get(region.name());
      var view = listed == null ? among(replicas, viewOn) : addresses(region.name(), listed);
      sites.add(new Site(region.name(), view, among(replicas, publishOn)));
    }
    return sites;
  }

  ClientCredentials credentials() throws SSLException {
    if (!peer.isEmpty()) return ClientCredentials.NONE;
    Config config = config();
    return new ClientCredentials(
        config.auth().map(this::tokens).orElse(null),
        config.clientTls().isEmpty() ? null : tls(config.clientTls().get()),
        privateNetwork);
  }

  private Supplier<String> tokens(Config.Auth auth) {
    String given = token;
    if (given != null) return () -> given;
    Mint mint =
        Mint.of(auth).orElseThrow(() -> new ConfigException("this cluster needs a --token"));
    long tomorrow = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
    // Each has a user of its own, so a server gains nothing by remembering one.
    return () -> {
      String user = Long.toHexString(ThreadLocalRandom.current().nextLong());
      return mint.token(
          new Grant(List.of("*"), List.of("*"), false, tomorrow),
          Map.of("sub", user, "iat", Instant.now().getEpochSecond()));
    };
  }

  private SslContext tls(Config.Identity identity) throws SSLException {
    Path certificates = trust == null ? identity.cert().path() : trust;
    return SslContextBuilder.forClient().trustManager(certificates.toFile()).build();
  }

  Config config() {
    if (configFile == null) throw new ConfigException("name the cluster with --config FILE");
    return Config.load(configFile);
  }

  private static List<Backend> among(List<Config.Replica> replicas, Pattern ids) {
    return replicas.stream()
        .filter(replica -> ids.matcher(replica.id().name()).matches())
        .map(Target::backend)
        .toList();
  }

  private static Backend backend(Config.Replica replica) {
    return new Backend(
        replica.region().name() + "/" + replica.id().name(),
        replica.client().getHostString(),
        replica.client().getPort(),
        URI.create("http://" + Notation.hostAndPort(replica.admin()) + "/readyz"));
  }

  private static List<Backend> addresses(String region, String listed) {
    try {
      return Stream.of(listed.split(",", -1))
          .map(Notation::address)
          .map(address -> Backend.unchecked(region, address.getHostString(), address.getPort()))
          .toList();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(listed + ": " + e.getMessage());
    }
  }
}
