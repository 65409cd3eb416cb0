package lantern.base.access;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import lantern.base.config.Config;
import org.jspecify.annotations.Nullable;

/**
 * Which pages may call while auth is off, where nothing else would stop them. A page that points
 * its own name at our address sends no {@code Origin} with a read, so {@code Host} is checked too.
 */
public final class Origins {
  private final List<String> origins;
  private final Set<String> hosts = new HashSet<>(Set.of("localhost"));

  public Origins(List<String> origins, List<String> hosts) {
    this.origins = origins;
    origins.forEach(origin -> this.hosts.add(hostOfOrigin(origin)));
    hosts.forEach(host -> this.hosts.add(nameOf(host)));
  }

  /**
   * @param own the process's client address, as its operator wrote it
   */
  public static Origins of(Config config, InetSocketAddress own) {
    var allowed = new Origins(config.allowedOrigins(), config.allowedHosts());
    allowed.hosts.add(nameOf(own.getHostString()));
    return allowed;
  }

  /** Why a request with these headers is refused, if it is. */
  public Optional<String> objection(@Nullable String origin, @Nullable String host) {
    if (origin != null && !origins.contains(origin) && !isLocal(hostOfOrigin(origin))) {
      return Optional.of("with auth off, only local pages and those in allowed_origins may call");
    }
    if (host != null && !isKnown(nameOf(host))) {
      return Optional.of("with auth off, Host must be an address or a name in allowed_hosts");
    }
    return Optional.empty();
  }

  private boolean isKnown(String name) {
    return hosts.contains(name)
        || name.isEmpty()
        || NetUtil.isValidIpV4Address(name)
        || NetUtil.isValidIpV6Address(name);
  }

  private static boolean isLocal(String name) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    return literal == null ? name.equals("localhost") : literal.isLoopbackAddress();
  }

  private static String hostOfOrigin(String origin) {
    int scheme = origin.indexOf("://");
    return scheme < 0 ? "" : nameOf(origin.substring(scheme + "://".length()));
  }

  /** Without its port, or the dot that may end a full name. */
  private static String nameOf(String hostAndPort) {
    int end = hostAndPort.length();
    while (end > 0 && Character.isDigit(hostAndPort.charAt(end - 1))) end--;
    boolean hasPort = end > 0 && hostAndPort.charAt(end - 1) == ':';
    String name = hasPort ? hostAndPort.substring(0, end - 1) : hostAndPort;
    return (name.endsWith(".") ? name.substring(0, name.length() - 1) : name)
        .toLowerCase(Locale.ROOT);
  }
}
