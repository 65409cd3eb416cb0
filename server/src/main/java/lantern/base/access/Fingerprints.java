package lantern.base.access;

import java.util.HexFormat;
import java.util.List;
import lantern.base.config.Config;
import lantern.base.config.Config.TokenKeys;
import lantern.base.config.ConfigException;
import lantern.base.topic.Sha256;

/** Short names for keys, by which operators compare processes. None gives its key away. */
public final class Fingerprints {
  private static final String SECRET = "secret";

  private Fingerprints() {}

  /** Those of the HMAC secrets beside a config file. Empty if this machine cannot read them. */
  public static List<String> ofSecrets(Config config) {
    if (!(config.auth().map(Config.Auth::keys).orElse(null) instanceof TokenKeys.HmacSecret secret))
      return List.of();
    try {
      return Verifiers.ofSecrets(secret.files().stream().map(KeyBytes::read).toList())
          .fingerprints();
    } catch (ConfigException unreadable) {
      return List.of();
    }
  }

  public static boolean isOfSecret(String fingerprint) {
    return fingerprint.startsWith(SECRET);
  }

  static String ofSecret(byte[] secret) {
    return of(SECRET, secret);
  }

  static String of(String kind, byte[] key) {
    return kind + " " + HexFormat.of().toHexDigits(Sha256.of(key).getInt());
  }
}
