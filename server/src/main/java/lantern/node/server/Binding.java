package lantern.node.server;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import lantern.base.config.Config;
import lantern.node.net.AddressBook;

/**
 * Turns an address in the config into one to listen on. Debian and Ubuntu map a machine's own name
 * to 127.0.1.1, so a port that is listed by that name may be out of every other machine's reach.
 *
 * @param bindHost {@code --bind}, which replaces every listed host
 * @param resolver looks up a name, and leaves the address unresolved if it finds none
 */
record Binding(Optional<String> bindHost, UnaryOperator<InetSocketAddress> resolver) {
  private static final System.Logger LOG = System.getLogger(Binding.class.getName());

  private static final int TRIES_PER_WARNING = 60;

  static final Binding AS_LISTED = new Binding(Optional.empty(), AddressBook.none());

  Binding(Optional<String> bindHost, AddressBook book) {
    this(bindHost, named -> resolve(named, book));
  }

  private static InetSocketAddress resolve(InetSocketAddress named, AddressBook book) {
    String host = named.getHostString();
    var address = new InetSocketAddress(host, named.getPort());
    if (address.isUnresolved()) {
      return book.last(host).map(it -> new InetSocketAddress(it, named.getPort())).orElse(address);
    }
    book.note(host, address.getAddress());
    return address;
  }

  InetSocketAddress of(InetSocketAddress listed) throws IOException {
    String host = bindHost.orElse(listed.getHostString());
    var address = resolver.apply(InetSocketAddress.createUnresolved(host, listed.getPort()));
    if (address.isUnresolved()) {
      throw new IOException(
          "cannot find the address of %s; check the name, or listen on 0.0.0.0 (for a replica, with --bind)"
              .formatted(host));
    }
    if (isLoopbackByName(listed, address)) {
      LOG.log(System.Logger.Level.WARNING, outOfReach(listed, address));
    }
    return address;
  }

  /** For a process that keeps no addresses: a name that is not found may be DNS's fault. */
  void awaitName(InetSocketAddress listed, Duration pause) throws InterruptedException {
    for (int tries = 0; resolver.apply(listed).isUnresolved(); tries++) {
      if (tries % TRIES_PER_WARNING == 0) {
        LOG.log(
            System.Logger.Level.WARNING,
            "cannot find the address of {0}, and will keep trying; check the name and DNS, or listen on 0.0.0.0",
            listed.getHostString());
      }
      Thread.sleep(pause);
    }
  }

  /** Refuses a peer port that replicas on other machines could not reach. */
  InetSocketAddress ofPeerPort(InetSocketAddress listed, List<Config.Replica> replicas)
      throws IOException {
    var address = of(listed);
    if (isLoopbackByName(listed, address) && replicas.stream().anyMatch(this::isElsewhere)) {
      throw new IOException(outOfReach(listed, address));
    }
    return address;
  }

  private boolean isElsewhere(Config.Replica replica) {
    return resolver.apply(replica.peer()).getAddress() instanceof InetAddress address
        && !address.isLoopbackAddress();
  }

  private boolean isLoopbackByName(InetSocketAddress listed, InetSocketAddress resolved) {
    String host = listed.getHostString();
    return bindHost.isEmpty()
        && resolved.getAddress().isLoopbackAddress()
        && !host.equalsIgnoreCase("localhost")
        && NetUtil.createByteArrayFromIpAddressString(host) == null;
  }

  private static String outOfReach(InetSocketAddress listed, InetSocketAddress resolved) {
    return "%s is the loopback address %s here, so no other machine can reach port %d; give that name its real address in /etc/hosts, or listen on that address (for a replica, with --bind)"
        .formatted(
            listed.getHostString(), resolved.getAddress().getHostAddress(), listed.getPort());
  }
}
