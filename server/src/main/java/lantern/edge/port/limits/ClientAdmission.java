package lantern.edge.port.limits;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.base.admission.Dismissals;
import lantern.base.admission.InFlight;
import lantern.base.meter.Meters;
import lantern.base.meter.Usage;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.WindowClock;

/** Decides who is told to come back later. Safe on any thread. */
public final class ClientAdmission {
  /** Why a client was turned away. */
  public enum Reason {
    STOPPING("the replica is stopping; use another"),
    NOT_READY("the replica is not ready; retry, or use another"),
    BEHIND("the replica cannot keep up; use another"),
    CUT_OFF("this server finds no majority in its region; another may"),
    UNEVEN("other replicas have fewer viewers; use another"),
    CONNECTIONS("the replica has all the connections it can take; retry later, or use another"),
    HANDSHAKES("too many clients are connecting at once; retry later"),
    EVICTED("the socket was needed for a client with a token"),
    SILENT("it gave no sign of life, and its user needed its topics"),
    MEMORY("too many bytes are in flight; retry shortly");

    public final String advice;

    Reason(String advice) {
      this.advice = advice;
    }
  }

  public final OpenSockets sockets;
  public final Turnstile turnstile;

  /** Sockets that have shown no token. */
  public final LongAdder strangers = new LongAdder();

  /** The sockets of subscribers and publishers. */
  public final Allowance connections;

  public final Allowance subscriptions;

  /** See {@link TopicCount}. */
  public final Map<String, Long> topicsByUser = new ConcurrentHashMap<>();

  public final ResumableTopics resumable = new ResumableTopics();

  /** The users that their tokens' limit on topics has just refused, and when. */
  public final Map<String, Long> atTokensLimit = new ConcurrentHashMap<>();

  /** The heap that WebSockets' large tokens take. */
  public final Allowance grantBytes;

  public final TokenRates tokenRates = new TokenRates();
  public final WindowClock windowClock = new WindowClock();
  public final ClientHeap heap;
  public final Meters meters;
  public final AtomicLong subscribers = new AtomicLong();

  /** Publishes that have been read, until their reply has left. */
  public final AtomicLong publishes = new AtomicLong();

  public final RequestResults publishRequests = new RequestResults();
  public final InFlight publishBytes;
  public final HeldPages historyPages;
  public final Counters refusals =
      new Counters(Stream.of(Reason.values()).map(JsonWriter::wireName));

  public volatile Supplier<Dismissals> dismissals = () -> Dismissals.NONE;

  /** How long a new socket waits at most other replicas. A gateway does not know. */
  public volatile Supplier<OptionalLong> lobbyWaitElsewhere = OptionalLong::empty;

  /** While this holds, no subscriber may stay. */
  public volatile BooleanSupplier isFenced = () -> false;

  /** By which requests wait at the doors. A test may stop it. */
  public volatile LongSupplier doorClock = System::nanoTime;

  private final BooleanSupplier ready;
  private volatile boolean stopping;
  private volatile boolean isDrained;
  private volatile boolean takesPublishes = true;

  public ClientAdmission(PortLimits limits, BooleanSupplier ready, Meters meters) {
    this.turnstile = new Turnstile(limits.shards(), System.nanoTime());
    this.connections = new Allowance(limits.sockets());
    this.subscriptions = new Allowance(limits.subscriptions());
    this.grantBytes = new Allowance(limits.grantBytes());
    this.heap = new ClientHeap(limits.clientBytes());
    this.sockets =
        new OpenSockets(
            limits.sockets(), () -> connections.used() + heap.roomForUncountedSockets());
    this.meters = meters;
    this.publishBytes = new InFlight(limits.publishBytes());
    this.historyPages = new HeldPages(limits.historyBytes());
    this.ready = ready;
    meters.watch(sockets::usage);
    meters.watch(() -> new Usage("sockets_without_token", strangers.sum(), limits.sockets()));
    meters.watch(() -> subscriptions.usage("subscriptions"));
    meters.watch(() -> grantBytes.usage("token_bytes"));
    meters.watch(heap::usage);
    meters.watch(publishBytes::usage);
    meters.watch(historyPages::usage);
  }

  public long doorNanos() {
    return doorClock.getAsLong();
  }

  public void stop() {
    stopping = true;
  }

  public void stopPublishes() {
    takesPublishes = false;
  }

  public boolean takesPublishes() {
    return takesPublishes;
  }

  public void noteDrained() {
    isDrained = true;
  }

  public boolean isDrained() {
    return isDrained;
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Why a client may not read from this replica now, if there is a reason. */
  public Optional<Reason> barToReading() {
    if (stopping) return Optional.of(count(Reason.STOPPING));
    return ready.getAsBoolean() ? Optional.empty() : Optional.of(count(Reason.NOT_READY));
  }

  public Refusal refuse(Reason reason) {
    return asRefusal(count(reason));
  }

  public Reason count(Reason reason) {
    refusals.add(JsonWriter.wireName(reason), 1);
    return reason;
  }

  public static Refusal asRefusal(Reason reason) {
    boolean unready = reason == Reason.STOPPING || reason == Reason.NOT_READY;
    return new Refusal(unready ? ErrorCode.NOT_READY : ErrorCode.OVERLOADED, reason.advice);
  }
}
