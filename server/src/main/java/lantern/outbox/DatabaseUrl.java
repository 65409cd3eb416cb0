package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import lantern.config.ConfigException;

/** A {@code postgres://} URL as psql takes it, or a JDBC one, in the form that the driver takes. */
record DatabaseUrl(String jdbc, Properties settings) {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:postgresql:|postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?)([^?]*)(?:\\?(.*))?");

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

  static DatabaseUrl parse(String address) {
    var parts = URL.matcher(address);
    if (!parts.matches()) throw malformed();
    var jdbc =
        (address.startsWith("jdbc:") ? "jdbc:postgresql:" : "jdbc:postgresql://") + parts.group(3);
    var settings = new Properties();
    if (parts.group(1) != null) settings.setProperty("user", decode(parts.group(1)));
    if (parts.group(2) != null) settings.setProperty("password", decode(parts.group(2)));
    try {
      var driver = DriverManager.getDriver(jdbc);
      for (var parameter : (parts.group(4) == null ? "" : parts.group(4)).split("&")) {
        if (parameter.isEmpty()) continue;
        var pair = parameter.split("=", 2);
        // The relay always looks for the primary.
        if (pair[0].equals("target_session_attrs")) continue;
        var value = pair.length == 2 ? pair[1] : "";
        settings.setProperty(
            driverName(pair[0], driver, jdbc),
            decode(address.startsWith("jdbc:") ? value.replace('+', ' ') : value));
      }
    } catch (SQLException e) {
      throw malformed();
    }
    return new DatabaseUrl(jdbc, settings);
  }

  /** The driver would ignore a parameter that it does not know, which may be a safeguard. */
  private static String driverName(String given, Driver driver, String jdbc) throws SQLException {
    var name = DRIVER_NAMES.getOrDefault(given, given);
    if (Arrays.stream(driver.getPropertyInfo(jdbc, new Properties()))
        .anyMatch(property -> property.name.equals(name))) {
      return name;
    }
    // What is not a plain name may be the end of a password with a ? in it.
    if (!given.matches("\\w+")) throw malformed();
    throw new ConfigException("--database: the relay cannot honour " + given + "; leave it out");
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
    return new ConfigException("--database: expected postgres://USER:PASSWORD@HOST:PORT/NAME");
  }
}
