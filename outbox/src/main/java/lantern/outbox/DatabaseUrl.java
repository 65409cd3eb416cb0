package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import lantern.base.config.ConfigException;

/** A {@code postgres://} URL as psql takes it, or a JDBC one, in the form that the driver takes. */
record DatabaseUrl(String jdbc, Properties settings) {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:postgresql:|postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?)([^?]*)(?:\\?(.*))?");

  /**
   * Hosts with their ports, and a database. Anything else may hold a password that was not encoded,
   * and the driver logs a URL that it cannot parse.
   */
  private static final Pattern PLACE =
      Pattern.compile(
          "(?://)?HOST(?:,HOST)*(?:/[^/@]*)?"
              .replace("HOST", "(?:\\[[^]@/]*]|[^:/@,]*)(?::\\d*)?"));

  /** Where the driver's name for a parameter is not libpq's. */
  private static final Map<String, String> DRIVER_NAMES =
      Map.of(
          "application_name", "ApplicationName",
          "channel_binding", "channelBinding",
          "connect_timeout", "connectTimeout",
          "gssencmode", "gssEncMode",
          "krbsrvname", "kerberosServerName",
          "require_auth", "requireAuth",
          "sslnegotiation", "sslNegotiation");

  /** The parameters that guard a connection. libpq takes each from a variable too, as PGSSLMODE. */
  private static final String GUARDS =
      """
      sslmode sslrootcert sslcert sslkey sslcertmode sslcrl sslcrldir sslnegotiation requiressl
      ssl_min_protocol_version channel_binding require_auth gssencmode service""";

  static DatabaseUrl parse(String address, Map<String, String> environment) {
    var parts = URL.matcher(address);
    if (!parts.matches() || !PLACE.matcher(parts.group(3)).matches()) throw malformed();
    var jdbc =
        (address.startsWith("jdbc:") ? "jdbc:postgresql:" : "jdbc:postgresql://") + parts.group(3);
    var settings = new Properties();
    if (parts.group(1) != null) settings.setProperty("user", decode(parts.group(1)));
    if (parts.group(2) != null) settings.setProperty("password", decode(parts.group(2)));
    var given = new LinkedHashMap<String, String>();
    for (var name : GUARDS.split("\\s", -1)) {
      var value = environment.get("PG" + name.replace("_", "").toUpperCase(Locale.ROOT));
      if (value != null && !value.isEmpty()) given.put(name, value);
    }
    for (var parameter : (parts.group(4) == null ? "" : parts.group(4)).split("&")) {
      var pair = parameter.split("=", 2);
      var value = pair.length == 2 ? pair[1] : "";
      given.put(pair[0], decode(address.startsWith("jdbc:") ? value.replace('+', ' ') : value));
    }
    given.remove("");
    given.remove("target_session_attrs"); // The relay always looks for the primary.
    verifyAsLibpq(given, environment.getOrDefault("HOME", System.getProperty("user.home")));
    try {
      var driver = DriverManager.getDriver(jdbc);
      for (var one : given.entrySet()) {
        settings.setProperty(driverName(one.getKey(), driver, jdbc), one.getValue());
      }
    } catch (SQLException e) {
      throw malformed();
    }
    return new DatabaseUrl(jdbc, settings);
  }

  /**
   * libpq checks the server whenever it has a root certificate; the driver only if the mode says.
   */
  private static void verifyAsLibpq(Map<String, String> given, String home) {
    for (var file : Map.of("sslrootcert", "root.crt", "sslcrl", "root.crl").entrySet()) {
      var path = Path.of(home, ".postgresql", file.getValue());
      if (Files.exists(path)) given.putIfAbsent(file.getKey(), path.toString());
    }
    if (given.remove("sslrootcert", "system")) {
      given.put("sslmode", "verify-full");
      given.put("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
    }
    if (given.containsKey("sslrootcert")) given.replace("sslmode", "require", "verify-ca");
  }

  /** The driver would ignore a parameter that it does not know, which may be a safeguard. */
  private static String driverName(String given, Driver driver, String jdbc) throws SQLException {
    var name = DRIVER_NAMES.getOrDefault(given, given);
    // It would read a service's file only from its URL, and not verify the server as libpq does.
    if (!name.equals("service")
        && Arrays.stream(driver.getPropertyInfo(jdbc, new Properties()))
            .anyMatch(property -> property.name.equals(name))) {
      return name;
    }
    // What is not a plain name may be the end of a password with a ? in it.
    if (!given.matches("\\w+")) throw malformed();
    throw new ConfigException(
        "the relay cannot honour " + given + ", from --database, a PG variable or ~/.postgresql");
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw malformed();
    }
  }

  /** It does not quote the address, which may hold a password. */
  private static ConfigException malformed() {
    return new ConfigException(
        "--database: expected postgres://USER:PASSWORD@HOST:PORT/NAME, with any / or @ inside a part percent-encoded");
  }
}
