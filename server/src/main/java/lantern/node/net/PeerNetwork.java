package lantern.node.net;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.base.access.PeerTls;
import lantern.base.cluster.Levels;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config;
import lantern.base.config.Notation;
import lantern.base.peer.Datagrams;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.replication.history.ShownLife;

/** The peer port: links over TCP, and datagrams over UDP. Use it on its loop, except to listen. */
public final class PeerNetwork implements Network {
  /** Takes each frame and datagram that arrives. */
  public interface Inbox {
    /** The frame is good only until this returns. */
    void receive(Service service, Link link, ByteBuffer frame);

    void receive(ReplicaId from, byte[] datagram);
  }

  private final Inbox inbox;
  private final Channels channels;
  private final Topology topology;
  private final AddressBook book;
  private final Addresses addresses;
  private final Dialler dialler;
  private final Acceptor acceptor;
  private final DatagramNetwork datagrams;
  private volatile Map<ReplicaId, List<String>> listedAt;
  private volatile List<PeerNetwork> forGateways = List.of();
  private volatile Supplier<byte[]> inForce = () -> new byte[0];

  public PeerNetwork(
      EventLoop loop, Config config, ReplicaId self, Optional<PeerTls> tls, Inbox inbox) {
    this(loop, config, self, tls, AddressBook.none(), inbox);
  }

  public PeerNetwork(
      EventLoop loop,
      Config config,
      ReplicaId self,
      Optional<PeerTls> tls,
      AddressBook book,
      Inbox inbox) {
    this.inbox = inbox;
    this.topology = config.topology();
    this.book = book;
    this.listedAt = addressesIn(config);
    this.channels = new Channels(tls, config.cluster(), topology, self);
    this.addresses =
        new Addresses(config.replicas(), InetAddress::getByName, book, System::nanoTime);
    this.dialler = new Dialler(loop, addresses, self, channels);
    this.acceptor = new Acceptor(loop, topology, self, channels, new Accepted());
    this.datagrams = new DatagramNetwork(loop, self, topology, addresses, dialler, channels, inbox);
  }

  /** Safe on any one thread. A link that works stays, whatever its peer's address has become. */
  public void adopt(Config config) {
    config.replicas().forEach(replica -> book.alsoKeep(replica.peer().getHostString()));
    addresses.list(config.replicas());
    listedAt = addressesIn(config);
    topology.become(config.topology(), System.nanoTime());
  }

  /**
   * Sets the answer to {@link InForceQuestions}, and its digest for greetings. Safe on any thread.
   *
   * @param record empty to hang up with no answer
   */
  public void answerWith(Supplier<byte[]> record, long digest) {
    inForce = record;
    channels.greetWith(digest);
  }

  /** The listener is given the digest in each peer's greeting, on the loop. */
  public void reportGreetingsTo(BiConsumer<ReplicaId, OptionalLong> listener) {
    channels.reportGreetingsTo(listener);
  }

  /** Has each gateway served by the next of these, which run on other threads. Call it first. */
  public void passGatewaysTo(List<PeerNetwork> networks) {
    forGateways = List.copyOf(networks);
    networks.forEach(network -> acceptor.passGatewaysTo(network.acceptor));
  }

  /** Has the replica's levels decide whom this and the gateways' networks admit. */
  public void judgeReleasesBy(Levels levels) {
    channels.releases.judgeBy(levels);
    forGateways.forEach(network -> network.judgeReleasesBy(levels));
  }

  /** See {@link LifeCheck}. Call it before it listens. */
  public void judgeLivesBy(Supplier<ShownLife> own, BiPredicate<ReplicaId, ShownLife> isRefused) {
    channels.lives = new LifeCheck(own, isRefused);
  }

  /** Call it off the loop. */
  public void listen(InetSocketAddress address) throws IOException {
    acceptor.listen(address);
    datagrams.listen(address);
  }

  @Override
  public Link dial(ReplicaId peer, Service service) {
    var connection = channels.newConnection(peer);
    var link = new Link(connection);
    dialler.dial(
        connection,
        service,
        frame -> inbox.receive(service, link, frame),
        () -> link.ping(System.nanoTime()));
    return link;
  }

  @Override
  public List<String> addressesOf(ReplicaId id) {
    return listedAt.getOrDefault(id, List.of());
  }

  /** Regions may reach a peer port through proxies, so either address may be the one they share. */
  private static Map<ReplicaId, List<String>> addressesIn(Config config) {
    return config.replicas().stream()
        .collect(
            toUnmodifiableMap(
                Config.Replica::id,
                it -> Stream.of(it.peer(), it.admin()).map(Notation::hostAndPort).toList()));
  }

  public Datagrams datagrams() {
    return datagrams;
  }

  /** Ends a turn. Datagrams are timed as they are sealed, and some of them may go over TCP. */
  public void flush() {
    channels.flush();
    datagrams.flush();
    channels.flush();
  }

  /** The open connections to this process's own region, as a view that any thread may read. */
  public Collection<Channel> nearLinks() {
    return Collections.unmodifiableSet(channels.near);
  }

  /** Safe on any thread. */
  public NetworkReport report() {
    return new NetworkReport(
        datagrams.onTcp(),
        datagrams.heldByBuffers(),
        refused(it -> it.releases.refusals),
        refused(it -> it.strangers),
        addresses.failing());
  }

  private <T> List<T> refused(Function<Channels, RecentRefusals<T>> kind) {
    return Stream.concat(Stream.of(this), forGateways.stream())
        .flatMap(network -> kind.apply(network.channels).recent().stream())
        .distinct()
        .toList();
  }

  private final class Accepted implements Acceptor.Sink {
    @Override
    public Consumer<ByteBuffer> framesOf(Connection connection, Greeting greeting) {
      return channels.guard(greeting, connection, unguarded(connection, greeting));
    }

    private Consumer<ByteBuffer> unguarded(Connection connection, Greeting greeting) {
      if (greeting.isForDatagrams()) return frame -> datagrams.receive(connection, frame);
      if (greeting.purpose() == Greeting.IN_FORCE) return _ -> connection.close();
      var link = new Link(connection);
      var service = greeting.service().orElseThrow();
      return frame -> inbox.receive(service, link, frame);
    }

    @Override
    public void opened(Connection connection, Greeting greeting) {
      if (greeting.isForDatagrams()) datagrams.opened(connection);
      if (greeting.purpose() == Greeting.IN_FORCE) {
        byte[] answer = inForce.get();
        if (answer.length == 0) connection.close();
        connection.send(answer, new byte[0]);
        connection.flush();
      }
    }
  }
}
