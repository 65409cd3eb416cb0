package lantern.base.config;

import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How names, durations and addresses are written, in the file and on the command line. Each parser
 * throws {@link IllegalArgumentException} with what it expected.
 */
public final class Notation {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}) ?(ms|s|m|h|d)");
  private static final Pattern ADDRESS =
      Pattern.compile("(?:([A-Za-z0-9.-]{1,253})|\\[([0-9A-Fa-f:.]{2,45})\\]):([0-9]{1,5})");
  private static final Pattern ORIGIN =
      Pattern.compile("[a-z][a-z0-9+.-]*://(?:[a-z0-9_.-]+|\\[[0-9a-f:.]+\\])(?::[0-9]{1,5})?");
  private static final Pattern HOST_NAME = Pattern.compile("[a-z0-9_][a-z0-9_.-]*");
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.[0-9]+){3}|\\[::1\\]");

  /** Sums of durations in nanoseconds then stay far from overflow. */
  private static final Duration DURATION_MAX = Duration.ofDays(3650);

  private Notation() {}

  /** A region's or replica's name, which must be safe in topics, file names and metric labels. */
  public static String name(String text) {
    match(NAME, text, "up to 63 letters, digits, '-', '_' or '.', the first a letter or digit");
    return text;
  }

  public static Duration duration(String text) {
    Matcher parts = match(DURATION, text, "a whole number of ms, s, m, h or d, such as 10m");
    ChronoUnit unit =
        switch (parts.group(2)) {
          case "ms" -> ChronoUnit.MILLIS;
          case "s" -> ChronoUnit.SECONDS;
          case "m" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        };
    Duration duration = Duration.of(Long.parseLong(parts.group(1)), unit);
    if (duration.compareTo(DURATION_MAX) > 0) throw expected("at most ten years", text);
    return duration;
  }

  /** The inverse of {@link #duration}. */
  public static String written(Duration duration) {
    long millis = duration.toMillis();
    if (millis == 0 || millis % 1000 != 0) return millis + "ms";
    if (duration.toSecondsPart() != 0) return duration.toSeconds() + "s";
    return duration.toMinutesPart() != 0 ? duration.toMinutes() + "m" : duration.toHours() + "h";
  }

  public static InetSocketAddress address(String text) {
    Matcher parts = match(ADDRESS, text, "host:port, such as lis1.example:8080 or [::1]:8080");
    int port = Integer.parseInt(parts.group(3));
    if (port < 1 || port > 65_535) throw expected("a port from 1 to 65535", text);
    if (URI.create("//" + text).getHost() == null) throw expected("a valid host name", text);
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return InetSocketAddress.createUnresolved(host, port);
  }

  /** The inverse of {@link #address}. */
  public static String hostAndPort(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }

  /** Browsers send an origin in lower case, without a default port or a slash. */
  static String origin(String text) {
    String origin =
        text.toLowerCase(Locale.ROOT)
            .replaceFirst("/$", "")
            .replaceFirst("^(http://.*):80$", "$1")
            .replaceFirst("^(https://.*):443$", "$1");
    match(ORIGIN, origin, "an origin with no path or wildcard, such as https://boards.example");
    return origin;
  }

  static String hostName(String text) {
    String name = text.toLowerCase(Locale.ROOT);
    match(HOST_NAME, name, "a host name with no scheme, port or wildcard, such as boards.example");
    return name;
  }

  /** Whoever can change a key set on its way here can mint any token. */
  static URI keySetUrl(String text) {
    URI url = URI.create(text);
    boolean safe =
        url.getHost() != null
            && ("https".equals(url.getScheme())
                || ("http".equals(url.getScheme()) && LOOPBACK.matcher(url.getHost()).matches()));
    if (!safe) throw expected("an https URL, or an http URL on loopback", text);
    return url;
  }

  private static Matcher match(Pattern pattern, String text, String form) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) throw expected(form, text);
    return matcher;
  }

  static IllegalArgumentException expected(String form, String text) {
    return new IllegalArgumentException("expected " + form + ", but found \"" + text + "\"");
  }
}
