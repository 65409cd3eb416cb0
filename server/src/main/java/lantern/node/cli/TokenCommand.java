package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.access.TokenLimits;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.identity.TokenId;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "token",
    description = "Print a token that this cluster accepts.",
    footer = {
      "%nA pattern is a topic, a prefix such as lisbon/acme/*, or *. For example:",
      "  export LANTERN_TOKEN=$(lantern token --subscribe 'lisbon/acme/*' --ttl 15m)"
    })
final class TokenCommand implements Runnable {
  @Mixin private ConfigOption config = new ConfigOption();

  @Option(names = "--subscribe", paramLabel = "PATTERN", description = "Topics it may read.")
  private List<String> subscribe = new ArrayList<>();

  @Option(names = "--publish", paramLabel = "PATTERN", description = "Topics it may write.")
  private List<String> publish = new ArrayList<>();

  @Option(
      names = "--reset",
      paramLabel = "PATTERN",
      description = "Topics on which its resets may skip numbers, as the outbox's do.")
  private List<String> reset = new ArrayList<>();

  @Option(names = "--admin", description = "It may read the cluster's state and change members.")
  private boolean admin;

  @Option(
      names = "--presence",
      paramLabel = "PATTERN",
      description = "Topics whose rosters it may join.")
  private List<String> presence = new ArrayList<>();

  @Option(
      names = "--info",
      paramLabel = "TEXT",
      description = "A name for rosters to show, as info.name.")
  private @Nullable String info;

  @Option(names = "--revoke", description = "It may revoke any user or token.")
  private boolean revoke;

  @Option(names = "--sub", paramLabel = "USER", description = "Its user, who can then be revoked.")
  private @Nullable String sub;

  @Option(names = "--jti", paramLabel = "ID", description = "A name to revoke this one token by.")
  private @Nullable String jti;

  @Option(
      names = "--events-per-s",
      paramLabel = "N",
      description = "The most events that its user may publish in a second, on each process.")
  private long eventsPerSecond = TokenLimits.UNLIMITED;

  @Option(names = "--bytes-per-s", paramLabel = "N", description = "The same for bytes of data.")
  private long bytesPerSecond = TokenLimits.UNLIMITED;

  @Option(
      names = "--topics",
      paramLabel = "N",
      description = "The most topics that its user may follow at once, on each process.")
  private long topics = TokenLimits.UNLIMITED;

  @Option(names = "--ttl", paramLabel = "TIME", description = "How long it lasts. Default: 1h.")
  private Duration ttl = Duration.ofHours(1);

  @Option(
      names = "--private-key",
      paramLabel = "FILE",
      description = "The PEM key to sign with, if the config has public_key_file or jwks_url.")
  private @Nullable Path privateKey;

  @Override
  public void run() {
    if (!reset.isEmpty() && publish.isEmpty()) {
      throw new ConfigException("a reset is a publish, so --reset needs --publish too");
    }
    if (subscribe.isEmpty() && publish.isEmpty() && presence.isEmpty() && !admin && !revoke) {
      throw new ConfigException(
          "give at least one of --subscribe, --publish, --presence, --revoke and --admin");
    }
    for (String pattern :
        Stream.of(subscribe, publish, reset, presence).flatMap(List::stream).toList()) {
      if (!Grant.isPattern(pattern)) {
        throw new ConfigException(pattern + " matches no topic; write a/b, a/b/* or *");
      }
    }
    if ("".equals(sub) || "".equals(jti)) throw new ConfigException("--sub or --jti is empty");
    String json = info == null ? null : Json.write(Map.of("name", info));
    if (json != null && json.getBytes(UTF_8).length > Grant.MAX_INFO_BYTES) {
      throw new ConfigException("--info is over 128 bytes as JSON; shorten it");
    }
    if (eventsPerSecond < 0 || bytesPerSecond < 0 || topics < 0) {
      throw new ConfigException("--events-per-s, --bytes-per-s and --topics cannot be negative");
    }
    var limits = new TokenLimits("", eventsPerSecond, bytesPerSecond, topics);
    Instant now = Instant.now();
    var names = new LinkedHashMap<String, Object>();
    if (sub != null) names.put("sub", sub);
    if (jti != null) names.put("jti", jti);
    if (!names.isEmpty()) names.put("iat", now.getEpochSecond());
    long expiry = now.plus(ttl).toEpochMilli();
    var grant =
        new Grant(
            subscribe, publish, reset, presence, json, admin, revoke, expiry, TokenId.NONE, limits);
    System.out.println(mint().token(grant, names));
  }

  private Mint mint() {
    Config.Auth auth =
        config
            .load()
            .auth()
            .orElseThrow(() -> new ConfigException("auth is none: no token needed"));
    if (privateKey != null) {
      return Mint.ofPrivateKey(new Config.KeyFile(privateKey, "--private-key"), auth.parties());
    }
    return (admin ? Mint.forAdmins(auth) : Mint.of(auth))
        .orElseThrow(() -> new ConfigException("the config has no secret: give --private-key"));
  }
}
