package lantern.node.admin;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The name of a gateway whose admin port only its own machine can call, as in {@code
 * 127.0.0.1:9400(192.0.2.7)}. On any other machine, that address is another process's.
 */
public record LoopbackName(String address, InetAddress machine) {
  private static final Pattern FORM = Pattern.compile("(.+)\\((.+)\\)");

  static Optional<LoopbackName> parse(String name) {
    var parts = FORM.matcher(name);
    if (!parts.matches()) return Optional.empty();
    return Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(parts.group(2)))
        .map(machine -> new LoopbackName(parts.group(1), machine));
  }

  /** Of any gateway's name. */
  static String addressIn(String name) {
    return parse(name).map(LoopbackName::address).orElse(name);
  }

  boolean isOnThisMachine() {
    try {
      return NetworkInterface.getByInetAddress(machine) != null;
    } catch (SocketException _) {
      return false;
    }
  }

  @Override
  public String toString() {
    return address + "(" + NetUtil.toAddressString(machine) + ")";
  }
}
