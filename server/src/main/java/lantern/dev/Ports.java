package lantern.dev;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Deals out loopback ports. From a base of 8100, the first region's clients use 8101, 8102, … and
 * its admins 8151, 8152, …; the second region's use 8201 and 8251. A base of 0 takes any free ones.
 */
public final class Ports {
  static final String HOST = "127.0.0.1";
  static final int MAX_REPLICAS = 49;

  // Below the range that the kernel lends to outgoing connections, which could otherwise take a
  // replica's port while it is down.
  private static final int FREE_FROM = 10_000;
  private static final int FREE_UNTIL = 32_000;

  private final int base;
  private int nextFree = ThreadLocalRandom.current().nextInt(FREE_FROM, FREE_UNTIL);

  public Ports(int base) {
    this.base = base;
  }

  static InetSocketAddress address(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  int client(int regionIndex, int replicaNumber) {
    return fixed(100 * regionIndex + replicaNumber);
  }

  int admin(int regionIndex, int replicaNumber) {
    return fixed(100 * regionIndex + MAX_REPLICAS + 1 + replicaNumber);
  }

  public int free() {
    for (int tries = FREE_FROM; tries < FREE_UNTIL; tries++) {
      nextFree = nextFree + 1 < FREE_UNTIL ? nextFree + 1 : FREE_FROM;
      boolean mayBeFixed = base != 0 && nextFree >= base && nextFree < base + 2_000;
      if (!mayBeFixed && isFree(nextFree)) return nextFree;
    }
    throw new DevException("no loopback port is free");
  }

  static DevException taken(int port) {
    return new DevException(
        "port " + port + " is in use. Choose others with --port, or --port 0 for any free ones");
  }

  private int fixed(int offset) {
    if (base == 0) return free();
    if (!isFree(base + offset)) throw taken(base + offset);
    return base + offset;
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket();
        var _ = new DatagramSocket(address(port))) {
      socket.bind(address(port));
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
