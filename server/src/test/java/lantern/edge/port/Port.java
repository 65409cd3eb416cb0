package lantern.edge.port;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.base.access.Origins;
import lantern.base.access.Verdict;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.config.HeapPlan;
import lantern.base.meter.Meters;
import lantern.base.seal.SealDesk;
import lantern.base.topic.Freshness.Standing;
import lantern.base.topic.Topic;
import lantern.edge.delivery.StoredTopics;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.LoopbackTls;
import lantern.edge.port.wire.Transport;

/** A gateway on loopback, in front of topics in memory. */
public final class Port implements AutoCloseable {
  static final Topic BOARD = Topic.parse("lisbon/board").orElseThrow();
  static final PortLimits ROOMY = PortLimits.of(HeapPlan.ofGateway(256 << 20, 2), 20_000, false);
  static final String FAULTY_TOKEN = "faulty";
  public static final Topology TOPOLOGY = topology();

  final StoredTopics topics = new StoredTopics();

  /** The valid tokens. Auth is on while there are any. */
  final Map<String, Grant> grants = new ConcurrentHashMap<>();

  final AtomicInteger tokensChecked = new AtomicInteger();
  final Meters meters = new Meters();
  final SealDesk seals = new SealDesk(TOPOLOGY.regions());
  final ClientPort.Parts parts;
  final ClientPort gateway;
  volatile boolean ready = true;
  volatile boolean hasKeys = true;
  volatile boolean isCutOff;

  /** Asked before each write to the spill file. */
  volatile BooleanSupplier diskHasRoom = () -> true;

  volatile Runnable beforeTokenCheck = () -> {};
  volatile Consumer<String> onTokenCheck = _ -> {};
  volatile Runnable beforeClockReading = () -> {};
  volatile Duration clockJump = Duration.ZERO;
  final Path folder = Files.createTempDirectory("lantern-port");
  volatile PublishService publisher = (drafts, _, answer) -> answer.accept(store(drafts));

  private SocketFactory sockets = SocketFactory.getDefault();
  private final List<Caller> callers = new CopyOnWriteArrayList<>();

  Port(PortLimits limits, Transport transport) throws IOException {
    this(limits, transport, false);
  }

  Port(PortLimits limits, Transport transport, boolean withTls) throws IOException {
    Optional<LoopbackTls> tls =
        withTls ? Optional.of(LoopbackTls.create(folder)) : Optional.empty();
    tls.ifPresent(it -> sockets = it.sockets());
    var access =
        new Access() {
          @Override
          public boolean isOn() {
            return !grants.isEmpty();
          }

          @Override
          public Verdict verify(String token) {
            beforeTokenCheck.run();
            tokensChecked.incrementAndGet();
            onTokenCheck.accept(token);
            if (token.equals(FAULTY_TOKEN)) throw new IllegalStateException("a fault, on purpose");
            if (!isOn()) return Verdict.ANYONE;
            if (!hasKeys) return Verdict.NO_KEYS;
            return grants.get(token) instanceof Grant grant
                ? new Verdict.Accepted(grant, token)
                : new Verdict.Refused("the token is a stranger's");
          }
        };
    parts =
        new ClientPort.Parts(
            TOPOLOGY,
            new Region("lisbon"),
            topics,
            _ ->
                new Standing(
                    OptionalLong.of(System.nanoTime() - (isCutOff ? 9_000_000_000L : 0)), isCutOff),
            (drafts, askedAtNanos, answer) -> publisher.publish(drafts, askedAtNanos, answer),
            seals,
            new UndatedTokens(),
            () -> ready,
            access,
            tls.map(it -> it::server),
            new Origins(List.of("https://boards.example"), List.of("lantern")),
            () -> {
              beforeClockReading.run();
              return Instant.now().plus(clockJump);
            },
            folder.resolve("spill"),
            () -> diskHasRoom.getAsBoolean(),
            meters,
            _ -> false,
            () -> Duration.ofSeconds(10));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    // The spill file's clock stands still, so a starved thread never passes for a disk that hangs.
    gateway = ClientPort.start(anyPort, parts, limits, transport, () -> 0);
  }

  Port() throws IOException {
    this(ROOMY, Transport.best());
  }

  List<Outcome> store(List<Draft> drafts) {
    return drafts.stream()
        .<Outcome>map(
            draft -> new Outcome.Stored(topics.publish(draft.topic(), draft.data()), false))
        .toList();
  }

  Caller connect() throws IOException {
    var caller = new Caller(sockets.createSocket(), gateway.address());
    callers.add(caller);
    return caller;
  }

  /** Over TLS. When it finishes sending, it says so with a {@code close_notify} and no FIN. */
  Caller connectWithNoFin() throws IOException {
    return connectOver(new Socket(), "TLSv1.3");
  }

  /** The same, over a socket that the test can shut by itself. */
  Caller connectOver(Socket plain, String protocol) throws IOException {
    var address = gateway.address();
    plain.connect(address);
    var tls =
        ((SSLSocketFactory) sockets).createSocket(plain, "127.0.0.1", address.getPort(), false);
    ((SSLSocket) tls).setEnabledProtocols(new String[] {protocol});
    callers.add(new Caller(plain, address));
    return new Caller(tls, address);
  }

  /** Even if the port has TLS. */
  Caller connectPlain() throws IOException {
    callers.add(new Caller(new Socket(), gateway.address()));
    return callers.getLast();
  }

  Caller webSocket(String... headers) throws IOException {
    return connect().upgrade(headers);
  }

  /** A WebSocket on {@link #BOARD}, past its opening frames. */
  Caller viewer(String... headers) throws IOException {
    return viewerOn(connect(), headers);
  }

  static Caller viewerOn(Caller caller, String... headers) throws IOException {
    Caller viewer = caller.upgrade(headers).say("{'type':'subscribe','topic':'lisbon/board'}");
    viewer.expectFrame("'type':'subscribed'").expectFrame("'state':'live'");
    return viewer;
  }

  /** Each has then finished with the bytes that it was reading. */
  void waitForEveryShard() throws IOException {
    for (int i = 0; i < ROOMY.shards(); i++) connect().request("GET /").expect(404, "");
  }

  /** Stops the first shard, which also accepts sockets, until the result is closed. */
  AutoCloseable holdSubscribersThread() {
    var isHeld = new CompletableFuture<Void>();
    var mayGoOn = new CompletableFuture<Void>();
    Runnable hold =
        () -> {
          isHeld.complete(null);
          mayGoOn.join();
        };
    gateway.shards.getFirst().loop.execute(hold);
    isHeld.join();
    return () -> mayGoOn.complete(null);
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) Thread.sleep(5);
  }

  @Override
  public void close() throws IOException {
    for (Caller caller : callers) caller.close();
    gateway.close();
    Files.deleteIfExists(folder);
  }

  private static Topology topology() {
    var regions = new TreeMap<Region, List<ReplicaId>>((a, b) -> a.name().compareTo(b.name()));
    regions.put(new Region("lisbon"), List.of(new ReplicaId("lisbon-1")));
    return new Topology(regions, Topology.LANES_PER_HOME);
  }
}
