package lantern.node.net;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.NetUtil;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import lantern.base.cluster.CopyOnWriteMap;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;

/**
 * Finds the replicas' peer addresses. A name is looked up on each reconnect, so that a machine can
 * be replaced, but while DNS fails or is slow, the last address that it gave stands in. Any thread.
 */
final class Addresses {
  private static final System.Logger LOG = System.getLogger(Addresses.class.getName());

  /** How long a reconnect waits for a fresh answer, if there is an older one. */
  private static final long PATIENCE_MILLIS = 100;

  /** A look-up that has taken this long counts as failing. */
  private static final long SILENT_NANOS = SECONDS.toNanos(2);

  /**
   * One thread for each name at most. A look-up blocks in native code, where virtual threads would
   * hold every carrier, and so stop the admin port.
   */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("look-up-", 0).daemon().factory());

  /** Blocks. */
  interface Dns {
    InetAddress find(String host) throws UnknownHostException;
  }

  private final Map<ReplicaId, Name> names = new CopyOnWriteMap<>();
  private volatile List<ReplicaId> listed = List.of();
  private final Dns dns;
  private final AddressBook book;
  private final LongSupplier clockNanos;

  Addresses(List<Config.Replica> replicas, Dns dns, AddressBook book, LongSupplier clockNanos) {
    this.book = book;
    this.dns = dns;
    this.clockNanos = clockNanos;
    list(replicas);
  }

  /** One that is no longer listed keeps its name, for a dial that is under way. */
  void list(List<Config.Replica> replicas) {
    for (var replica : replicas) {
      var old = names.get(replica.id());
      if (old != null && old.listed.equals(replica.peer())) continue;
      names.put(replica.id(), new Name(replica.peer()));
      if (old != null) lookUp(replica.id());
    }
    listed = replicas.stream().map(Config.Replica::id).toList();
  }

  /** Empty if the name has never had an address. */
  CompletableFuture<Optional<InetSocketAddress>> find(ReplicaId peer) {
    var name = name(peer);
    boolean hasOlder = name.last.isPresent();
    var fresh = name.lookUp().copy();
    if (hasOlder) fresh.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS);
    return fresh.thenApply(_ -> name.last);
  }

  /** Asks anew, for later calls of {@link #last}. */
  void lookUp(ReplicaId peer) {
    name(peer).lookUp();
  }

  /** The last address found, without a look-up. */
  Optional<InetSocketAddress> last(ReplicaId peer) {
    return name(peer).last;
  }

  /** Call it now and then, so that even a replica that was never dialled has an address. */
  void lookUpMissing() {
    listed.stream()
        .map(this::name)
        .filter(name -> name.last.isEmpty() || name.isFailing())
        .forEach(Name::lookUp);
  }

  /** The replicas whose names DNS does not answer for at present. */
  List<ReplicaId> failing() {
    return listed.stream().filter(peer -> name(peer).isFailing()).toList();
  }

  private Name name(ReplicaId peer) {
    return requireNonNull(names.get(peer));
  }

  private final class Name {
    private final InetSocketAddress listed;
    private final boolean isLiteral;
    volatile Optional<InetSocketAddress> last;
    private CompletableFuture<Void> asking = CompletableFuture.completedFuture(null);
    private long askedAtNanos;
    private volatile boolean hasFailed;

    Name(InetSocketAddress listed) {
      this.listed = listed;
      this.last =
          Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(listed.getHostString()))
              .map(address -> new InetSocketAddress(address, listed.getPort()));
      // Only the JDK's parser keeps the zone of an address such as fe80::1%eth0.
      this.isLiteral = last.isPresent() && !listed.getHostString().contains("%");
      if (!isLiteral) last = Optional.empty();
    }

    synchronized CompletableFuture<Void> lookUp() {
      if (!isLiteral && asking.isDone()) {
        askedAtNanos = clockNanos.getAsLong();
        asking = CompletableFuture.runAsync(this::ask, THREADS);
      }
      return asking;
    }

    synchronized boolean isFailing() {
      return hasFailed
          || (!asking.isDone() && clockNanos.getAsLong() - askedAtNanos > SILENT_NANOS);
    }

    private void ask() {
      try {
        var found = dns.find(listed.getHostString());
        last = Optional.of(new InetSocketAddress(found, listed.getPort()));
        hasFailed = false;
        book.note(listed.getHostString(), found);
      } catch (UnknownHostException e) {
        if (last.isEmpty()) {
          last =
              book.last(listed.getHostString())
                  .map(it -> new InetSocketAddress(it, listed.getPort()));
        }
        String effect = last.isPresent() ? "its last one stays in use" : "it cannot be dialled";
        if (!hasFailed) {
          LOG.log(
              Level.WARNING, "DNS gives no address of {0}, so {1}", listed.getHostString(), effect);
        }
        hasFailed = true;
      }
    }
  }
}
