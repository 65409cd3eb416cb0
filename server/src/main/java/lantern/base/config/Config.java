package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.base.cluster.ColumnOrder;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;

/**
 * The settings that every replica shares. {@link LiveConfig} has those in force.
 *
 * @param cluster a name that peers check and data folders remember, so that clusters never mix
 * @param auth empty for {@code none}, like the two after it
 * @param allowedOrigins as a browser writes them in {@code Origin}
 * @param allowedHosts names in lower case, without ports
 * @param replicas in the file's order
 * @param layout no setting changes it
 */
public record Config(
    String cluster,
    Duration retention,
    Duration maxHold,
    Duration drain,
    Optional<Auth> auth,
    Optional<Identity> clientTls,
    Optional<MutualTls> peerTls,
    List<String> allowedOrigins,
    List<String> allowedHosts,
    List<Replica> replicas,
    LaneCounts lanes,
    Layout layout,
    Residency residency,
    Lives lives) {

  /** The addresses are unresolved, so that a name is looked up again on each reconnect. */
  public record Replica(
      ReplicaId id,
      Region region,
      InetSocketAddress client,
      InetSocketAddress peer,
      InetSocketAddress admin) {
    public Stream<InetSocketAddress> addresses() {
      return Stream.of(client, peer, admin);
    }
  }

  public record Auth(TokenKeys keys, Parties parties, Optional<AdminKey> adminKey) {}

  /** The only key whose tokens may have {@code admin}. Only commands open its private half. */
  public record AdminKey(KeyFile publicHalf, KeyFile privateHalf) {}

  /** Who must have made a token, and for whom. A claim is not checked if its setting is absent. */
  public record Parties(Optional<String> issuer, Optional<String> audience) {
    public static final Parties ANY = new Parties(Optional.empty(), Optional.empty());
  }

  /** What tokens are checked against. */
  public sealed interface TokenKeys {
    record HmacSecret(KeyFile file) implements TokenKeys {
      /**
       * The secret's file and, while the secret is being replaced, {@code FILE.next}. A blank one
       * counts as none, so that copying a folder can end a rotation.
       */
      public List<KeyFile> files() {
        var next = new KeyFile(nextOf(file.path), file.setting);
        return next.isBlank() ? List.of(file) : List.of(file, next);
      }

      public static Path nextOf(Path secret) {
        return secret.resolveSibling(secret.getFileName() + ".next");
      }
    }

    record PublicKeys(KeyFile file) implements TokenKeys {}

    record Jwks(URI url) implements TokenKeys {}
  }

  /** A certificate chain and its private key. */
  public record Identity(KeyFile cert, KeyFile key) {}

  public record MutualTls(KeyFile ca, Identity identity) {}

  /**
   * A file that is opened only by the commands that need it.
   *
   * @param setting where the config names it, to start an error with
   */
  public record KeyFile(Path path, String setting) {
    /** Missing, or nothing but white space and a byte order mark, as an editor may leave. */
    private boolean isBlank() {
      try {
        return new String(SmallFiles.read(path), UTF_8).replace("\uFEFF", "").isBlank();
      } catch (IOException unreadable) {
        return !Files.exists(path);
      }
    }

    public ConfigException mistake(String cause) {
      return new ConfigException(setting + ": " + path + ": " + cause);
    }
  }

  /** Throws {@link ConfigException} for a file that is missing or wrong. */
  public static Config load(Path file) {
    return ConfigReader.read(Setting.load(file));
  }

  /** Builds a new one on each call. */
  public Topology topology() {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    for (Replica replica : replicas) {
      regions.computeIfAbsent(
          replica.region(), region -> in(region).stream().map(Replica::id).toList());
    }
    return new Topology(regions, lanes, layout, residency).with(lives);
  }

  /** For the training run, whose few replicas must do what those of a large region do. */
  public Config with(Layout other) {
    return new Config(
        cluster,
        retention,
        maxHold,
        drain,
        auth,
        clientTls,
        peerTls,
        allowedOrigins,
        allowedHosts,
        replicas,
        lanes,
        other,
        residency,
        lives);
  }

  public Config with(Residency other) {
    return with(retention, maxHold, lanes, replicas, other);
  }

  Config without(Predicate<Region> isGone) {
    var left = replicas.stream().filter(it -> !isGone.test(it.region())).toList();
    return with(retention, maxHold, lanes, left, residency);
  }

  /** With those settings of another that a data folder records. */
  Config withRecorded(Config other) {
    return with(other.retention, other.maxHold, other.lanes, other.replicas, other.residency);
  }

  Config with(
      Duration retention,
      Duration maxHold,
      LaneCounts lanes,
      List<Replica> replicas,
      Residency residency) {
    return new Config(
        cluster,
        retention,
        maxHold,
        drain,
        auth,
        clientTls,
        peerTls,
        allowedOrigins,
        allowedHosts,
        replicas,
        lanes,
        layout,
        residency,
        lives);
  }

  /**
   * The same for files that say the same. It leaves out addresses and paths, which may rightly
   * differ from one machine to the next.
   */
  public String id() {
    var settings =
        List.of(
            Optional.of(cluster), // As in 0.5.0, so that one file has one id during an upgrade.
            retention,
            maxHold,
            drain,
            auth.map(
                on ->
                    on.keys().getClass().getSimpleName()
                        + " "
                        + on.parties()
                        + on.adminKey().map(_ -> " admin_key").orElse("")),
            clientTls.isPresent(),
            peerTls.isPresent(),
            allowedOrigins,
            allowedHosts,
            replicas.stream().map(replica -> replica.region() + "/" + replica.id()).toList());
    var text = new StringBuilder(settings.toString());
    for (Region home : replicas.stream().map(Replica::region).distinct().toList()) {
      // A count that 0.5.0 implies adds nothing, for the same reason.
      if (lanes.of(home) != Topology.LANES_PER_HOME) text.append(" " + home + "/" + lanes.of(home));
    }
    if (!lanes.order().equals(ColumnOrder.NONE)) {
      text.append(lanes.order().written(topology().regions()));
    }
    if (!residency.equals(Residency.ANYWHERE)) text.append(ResidencySettings.written(residency));
    if (!lives.equals(Lives.UNSTATED)) text.append(lives.line());
    return HexFormat.of().toHexDigits(text.toString().hashCode());
  }

  /**
   * The same for files that name the same machines. It goes by their admin addresses, since regions
   * may reach each other's peer ports through proxies.
   */
  public String machinesId() {
    var addresses = replicas.stream().map(it -> Notation.hostAndPort(it.admin())).toList();
    return HexFormat.of()
        .toHexDigits(
            UUID.nameUUIDFromBytes(addresses.toString().getBytes(StandardCharsets.UTF_8))
                .hashCode());
  }

  public List<Replica> in(Region region) {
    return replicas.stream().filter(replica -> replica.region().equals(region)).toList();
  }

  /** Throws {@link ConfigException} if the file has no such region. */
  public Region region(String name) {
    var names = topology().regions().stream().map(Region::name).toList();
    if (names.contains(name)) return new Region(name);
    throw new ConfigException(
        "the config has no region " + name + "; " + Spelling.hint(name, names));
  }

  /** Throws {@link ConfigException} if the file has no such replica. */
  public Replica replica(ReplicaId id) {
    for (Replica replica : replicas) {
      if (replica.id().equals(id)) return replica;
    }
    var ids = replicas.stream().map(replica -> replica.id().name()).toList();
    throw new ConfigException(
        "the config has no replica " + id + "; " + Spelling.hint(id.name(), ids));
  }
}
