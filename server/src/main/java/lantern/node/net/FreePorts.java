package lantern.node.net;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import lantern.base.config.ConfigException;

/**
 * Reserves loopback ports, so that each stays free while its taker starts or restarts. This process
 * holds a twin of each port until it exits, and others keep off a port whose twin is held. {@code
 * freePort} in clients/test/cluster.ts follows the same rule.
 */
public final class FreePorts {
  // Below the range that the kernel lends to outgoing connections, which could otherwise take a
  // replica's port while it is down.
  private static final int FIRST = 12_000;
  private static final int COUNT = 10_000;

  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final Queue<ServerSocket> TWINS = new ConcurrentLinkedQueue<>();

  private FreePorts() {}

  public static int reserve() {
    return reserveOutside(_ -> false);
  }

  /** Neither the port nor its twin is one that the caller has other plans for. */
  public static int reserveOutside(IntPredicate planned) {
    int start = ThreadLocalRandom.current().nextInt(COUNT);
    for (int tries = 0; tries < COUNT; tries++) {
      int port = FIRST + (start + tries) % COUNT;
      int twin = port + COUNT;
      if (!planned.test(port) && !planned.test(twin) && hold(twin) && isFree(port)) return port;
    }
    throw new ConfigException("no loopback port is free");
  }

  /** For TCP and for UDP. */
  public static boolean isFree(int port) {
    var address = new InetSocketAddress(LOOPBACK, port);
    try (var socket = new ServerSocket();
        var _ = new DatagramSocket(address)) {
      socket.bind(address);
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private static boolean hold(int twin) {
    try {
      return TWINS.add(new ServerSocket(twin, 1, LOOPBACK));
    } catch (IOException inUse) {
      return false;
    }
  }
}
