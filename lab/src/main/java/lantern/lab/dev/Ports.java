package lantern.lab.dev;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import lantern.node.net.FreePorts;

/**
 * Deals out loopback ports. From a base of 8100, the first region's clients use 8101, 8102, … and
 * its admins 8151, 8152, …; the second region's use 8201 and 8251. A base of 0 takes any free ones.
 */
public final class Ports {
  static final String HOST = "127.0.0.1";
  static final int MAX_REPLICAS = 49;

  private final int base;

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
    return FreePorts.reserveOutside(port -> base != 0 && port >= base && port < base + 2_000);
  }

  static DevException taken(int port) {
    return new DevException(
        "port " + port + " is in use. Choose others with --port, or --port 0 for any free ones");
  }

  private int fixed(int offset) {
    if (base == 0) return free();
    if (!FreePorts.isFree(base + offset)) throw taken(base + offset);
    return base + offset;
  }
}
