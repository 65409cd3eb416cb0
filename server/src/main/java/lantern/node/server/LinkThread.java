package lantern.node.server;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongFunction;
import lantern.base.access.PeerTls;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config;
import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.node.net.AddressBook;
import lantern.node.net.PeerNetwork;
import lantern.slices.consume.Upstream;

/** Runs one end of the links between gateways and replicas, on a thread and network of its own. */
final class LinkThread<E extends Endpoint> implements PeerNetwork.Inbox {
  /** With its name, and its places in the mirror and the filter. */
  private static final int TOPIC_BYTES = 384;

  /** Over half a second of the slices for 15,000 viewers at the full load. */
  private static final int WINDOW_BYTES = 2 << 20;

  interface NewCore<E> {
    E apply(Topology topology, Network network, Runnable wake);
  }

  final PeerNetwork network;
  final E core;
  final LongAdder receivedBytes = new LongAdder();
  private final CoreThread thread;
  private final Topology topology;

  /**
   * @param newCore is given the thread's topology and network, and a way to ask for a turn
   */
  LinkThread(
      String name,
      Config config,
      ReplicaId self,
      Optional<PeerTls> tls,
      AddressBook book,
      NewCore<E> newCore) {
    this.thread = new CoreThread(name);
    this.network = new PeerNetwork(thread.loop(), config, self, tls, book, this);
    this.topology = config.topology();
    this.core = newCore.apply(topology, network, thread::wake);
  }

  /** The end that takes slices. */
  static LinkThread<Upstream> ofUpstream(
      Config config,
      ReplicaId self,
      Optional<PeerTls> tls,
      AddressBook book,
      HeapPlan plan,
      Function<Upstream.Parts, Upstream> newCore) {
    long maxTopics = plan.bytes(Budget.MIRRORED_TOPICS) / TOPIC_BYTES;
    return new LinkThread<>(
        "upstream",
        config,
        self,
        tls,
        book,
        (topology, network, wake) ->
            newCore.apply(
                new Upstream.Parts(
                    topology,
                    network,
                    maxTopics,
                    WINDOW_BYTES,
                    plan.bytes(Budget.MIRRORED_PAGES),
                    wake,
                    new SplittableRandom())));
  }

  /** Waits for the thread. */
  void adopt(Config config) {
    network.adopt(config);
    thread
        .ask(
            nowNanos -> {
              topology.become(config.topology(), nowNanos);
              return config;
            })
        .join();
  }

  void start() {
    thread.start(this::turn);
  }

  /** After one last turn. */
  void stop() {
    thread.ask(this::turn).join();
    thread.stop();
  }

  <T> CompletableFuture<T> ask(LongFunction<T> question) {
    return thread.ask(question);
  }

  @Override
  public void receive(Service service, Link link, ByteBuffer frame) {
    receivedBytes.add(frame.remaining());
    thread.deliver(link, frame, core);
  }

  @Override
  public void receive(ReplicaId from, byte[] datagram) {
    throw new IllegalStateException("no datagram passes between a gateway and a replica");
  }

  private long turn(long nowNanos) {
    long nextNanos = core.turn(nowNanos);
    network.flush();
    if (core instanceof Upstream upstream) thread.loop().restUntil(upstream.readAtNanos());
    return nextNanos;
  }
}
