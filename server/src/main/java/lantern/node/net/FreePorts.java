package lantern.node.net;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import lantern.base.config.ConfigException;

/** Finds loopback ports that nothing listens on, a different one each time. */
public final class FreePorts {
  // Below the range that the kernel lends to outgoing connections, which could otherwise take a
  // replica's port while it is down.
  private static final int FROM = 10_000;
  private static final int UNTIL = 32_000;

  private int last = ThreadLocalRandom.current().nextInt(FROM, UNTIL);

  public int next() {
    for (int tries = FROM; tries < UNTIL; tries++) {
      last = last + 1 < UNTIL ? last + 1 : FROM;
      if (isFree(last)) return last;
    }
    throw new ConfigException("no loopback port is free");
  }

  /** For TCP and for UDP. */
  public static boolean isFree(int port) {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
    try (var socket = new ServerSocket();
        var _ = new DatagramSocket(address)) {
      socket.bind(address);
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
