package lantern.node.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;

/** Finds a command's token. There is no flag for it, since other users can read a command line. */
public final class Credentials {
  public static final String HELP = "With auth on, put a token in LANTERN_TOKEN.";
  static final String ADMIN_HELP =
      "With auth on, put an admin token in LANTERN_TOKEN, or run this where the config's"
          + " admin_key, or else its hmac_secret_file, can be read.";

  /** It crosses the admin network in the clear, so it is worth little for long. */
  private static final Duration MINTED_LIFE = Duration.ofMinutes(5);

  private Credentials() {}

  static Optional<String> given() {
    var token = Optional.ofNullable(System.getenv("LANTERN_TOKEN")).map(String::strip);
    if (!token.orElse("").matches("[\\w.-]*")) {
      throw new ConfigException("LANTERN_TOKEN does not hold a JWT; `lantern token` makes one");
    }
    return token.filter(text -> !text.isEmpty());
  }

  static Optional<String> forAdmin(Config config) {
    return config.auth().map(auth -> given().orElseGet(() -> mintAdmin(auth)));
  }

  private static String mintAdmin(Config.Auth auth) {
    long expiry = Instant.now().plus(MINTED_LIFE).toEpochMilli();
    return Mint.forAdmins(auth)
        .orElseThrow(() -> new ConfigException("auth is on: put an admin token in LANTERN_TOKEN"))
        .token(new Grant(List.of(), List.of(), true, expiry));
  }
}
