package lantern.node.server;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import lantern.base.config.Notation;
import lantern.node.admin.LoopbackName;

/**
 * A gateway is known by its admin address, which must tell it from the others and outlast a
 * restart. So a host that every machine may share needs this machine's own address too.
 */
final class GatewayName {
  private GatewayName() {}

  /**
   * @param outward the address by which replicas see this machine
   */
  static String of(InetSocketAddress admin, Supplier<Optional<InetAddress>> outward)
      throws IOException {
    String host = admin.getHostString();
    InetAddress bound = InetAddress.getByName(host);
    boolean isUsualLoopback = bound.equals(NetUtil.LOCALHOST4) || bound.equals(NetUtil.LOCALHOST6);
    if (!isUsualLoopback && host.equalsIgnoreCase("localhost")) return named(bound, admin);
    String given = Notation.hostAndPort(admin);
    if (!isUsualLoopback && !bound.isAnyLocalAddress()) return given;
    return outward
        .get()
        .filter(own -> !own.isLoopbackAddress())
        .map(own -> isUsualLoopback ? new LoopbackName(given, own).toString() : named(own, admin))
        .orElse(given);
  }

  private static String named(InetAddress host, InetSocketAddress admin) {
    return Notation.hostAndPort(
        InetSocketAddress.createUnresolved(NetUtil.toAddressString(host), admin.getPort()));
  }

  /** By the route to the first of these that has one. Nothing is sent. */
  static Optional<InetAddress> addressToward(List<InetSocketAddress> peers) {
    for (var peer : peers) {
      try (var socket = new DatagramSocket()) {
        socket.connect(InetAddress.getByName(peer.getHostString()), peer.getPort());
        return Optional.of(socket.getLocalAddress());
      } catch (IOException | UncheckedIOException _) {
        // Another may have an address and a route.
      }
    }
    return Optional.empty();
  }
}
