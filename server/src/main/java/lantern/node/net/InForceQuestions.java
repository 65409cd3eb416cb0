package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.base.access.PeerTls;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config;
import lantern.base.config.InForceFile;
import lantern.base.config.LiveConfig;
import lantern.base.config.PeerConfig;
import lantern.base.peer.Service;

/**
 * Asks replicas what they have in force. A process cannot otherwise know that it has missed an
 * order, that its config file is stale, or that part of that file still waits for an order. Use it
 * on one thread.
 */
public final class InForceQuestions {
  private static final long WAIT_AT_START_NANOS = SECONDS.toNanos(3);

  /** A silent replica must not hold up the reading of the config file. */
  private static final long WAIT_LATER_NANOS = MILLISECONDS.toNanos(800);

  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(5);

  /** A replica that has lost its record hangs up with no answer. */
  private record Call(Region region, Connection connection, AtomicBoolean isAnswered) {}

  private final ReplicaId self;
  private final EventLoop loop;
  private final Topology topology;
  private final Channels channels;
  private final Addresses addresses;
  private final Dialler dialler;

  public InForceQuestions(Config file, ReplicaId self, Optional<PeerTls> tls, AddressBook book) {
    this(file, self, tls, book, InetAddress::getByName);
  }

  InForceQuestions(
      Config file, ReplicaId self, Optional<PeerTls> tls, AddressBook book, Addresses.Dns dns) {
    this.self = self;
    var thread = Thread.ofPlatform().name("questions").daemon().factory();
    loop = new MultiThreadIoEventLoopGroup(1, thread, Sockets.ioHandler()).next();
    topology = file.topology();
    channels = new Channels(tls, file.cluster(), topology, self);
    addresses = new Addresses(List.of(), dns, book, System::nanoTime);
    dialler = new Dialler(loop, addresses, self, channels);
  }

  /** Asks a few of each region, and waits until most of those have answered, or no more will. */
  public List<PeerConfig> askAtStart(Config file, Collection<Region> regions) {
    var answers = new CopyOnWriteArrayList<PeerConfig>();
    var few = regions.stream().flatMap(it -> fewOf(file.in(it))).toList();
    ask(few, answers::add, WAIT_AT_START_NANOS);
    return List.copyOf(answers);
  }

  /** Release 0.5.0 hangs up on a question with no greeting, but it does greet a roll call. */
  public void listenForFirstRelease(Config file) {
    var few = file.topology().regions().stream().flatMap(it -> fewOf(file.in(it))).toList();
    addresses.list(few);
    long purpose = Greeting.purposeOf(Optional.of(Service.ROLL_CALL));
    for (var other : few) {
      loop.execute(
          () -> {
            var connection = channels.newConnection(other.id());
            dialler.dialFor(purpose, connection, _ -> {}, () -> {});
            loop.schedule(connection::close, WAIT_AT_START_NANOS, NANOSECONDS);
          });
    }
    long endNanos = System.nanoTime() + WAIT_AT_START_NANOS;
    while (channels.releases.peerOfOlderCluster().isEmpty() && System.nanoTime() < endNanos) {
      LockSupport.parkNanos(LOOK_EVERY_NANOS);
    }
  }

  /**
   * Throws if the replicas that were asked still run below the oldest level of this release. They
   * may have peers that could not read what this process would write.
   */
  public void refuseOlderCluster() throws IOException {
    if (!(channels.releases.peerOfOlderCluster().orElse(null) instanceof ReplicaId peer)) return;
    throw new IOException(
        ("%s runs below feature level %d, and this release cannot start beside it. Either bring"
                + " every process to Lantern %s and run `lantern upgrade finish`, or stop every"
                + " process before you start this release. Nothing has been changed")
            .formatted(peer, FeatureLevel.OLDEST.number(), FeatureLevel.OLDEST.firstRelease()));
  }

  /** See {@link LiveConfig.Subject#ask}, and {@link LiveConfig#digest}. */
  public void ask(
      Config inForce, long digest, List<Config.Replica> whom, Consumer<PeerConfig> answers) {
    topology.become(inForce.topology(), System.nanoTime());
    channels.greetWith(digest);
    ask(whom, answers, WAIT_LATER_NANOS);
  }

  private void ask(List<Config.Replica> whom, Consumer<PeerConfig> answers, long waitNanos) {
    addresses.list(whom);
    // The wait begins after the dialling, which is slow while its classes load.
    var calls =
        loop.submit(() -> whom.stream().map(it -> call(it, answers)).toList())
            .syncUninterruptibly()
            .getNow();
    long endNanos = System.nanoTime() + waitNanos;
    while (!loop.submit(() -> isOver(calls)).syncUninterruptibly().getNow()
        && System.nanoTime() < endNanos) {
      LockSupport.parkNanos(LOOK_EVERY_NANOS);
    }
  }

  private Call call(Config.Replica other, Consumer<PeerConfig> answers) {
    var call = new Call(other.region(), channels.newConnection(other.id()), new AtomicBoolean());
    dialler.dialFor(
        Greeting.IN_FORCE,
        call.connection,
        frame -> {
          InForceFile.parse(other.id(), other.region(), Receiver.copyOf(frame)).ifPresent(answers);
          call.isAnswered.set(true);
          call.connection.close();
        },
        () -> {});
    loop.schedule(call.connection::close, 2 * Pipes.ANSWER_NANOS, NANOSECONDS);
    return call;
  }

  private static boolean isOver(List<Call> calls) {
    return calls.stream().collect(groupingBy(Call::region)).values().stream()
        .allMatch(
            its ->
                its.stream().filter(it -> it.isAnswered.get()).count() > its.size() / 2
                    || its.stream().allMatch(it -> it.connection.isClosed()));
  }

  private Stream<Config.Replica> fewOf(List<Config.Replica> replicas) {
    var shuffled = new ArrayList<>(replicas);
    Collections.shuffle(shuffled);
    return shuffled.stream()
        .filter(it -> !it.id().equals(self))
        .limit(LiveConfig.ASKED_IN_EACH_REGION);
  }
}
