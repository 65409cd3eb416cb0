package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.batch.PlainReader;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.cluster.Voters;
import lantern.base.log.Testimony;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Pipe;
import lantern.base.peer.Tempo;
import lantern.base.seal.SealDesk;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Freshness.Standing;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.slices.message.Census;
import lantern.slices.message.Electorate;
import lantern.slices.message.Fitness;
import lantern.slices.serve.SliceService;
import lantern.slices.serve.WatchLimit;

/** A gateway and two replicas, whose topics a test sets by hand. */
public final class GatewayRig {
  static final Region HOME = new Region("lisbon");

  /** That a replica's watch table holds. */
  static final int MAX_TOPICS = 3000;

  public final Upstream gateway;
  public final Replica first;
  public final Replica second;

  /** What the gateway's tap was told. */
  final List<Topics.Change> changes = new ArrayList<>();

  public long nowNanos;
  int dials;
  public Census census = Census.NONE;

  /** While set, the tap takes nothing. */
  boolean isPortStuck;

  /** May alter each frame, in either direction. */
  Consumer<byte[]> inTransit = _ -> {};

  private final List<List<Topics.Change>> untaken = new ArrayList<>();

  private final Topics served;
  private final Topics.Tap tap;
  final List<Replica> replicas;
  private final List<End> ends = new ArrayList<>();

  /** Runs until the gateway uses {@link #first}, with {@link #second} as its spare. */
  public GatewayRig() {
    this(1 << 20);
  }

  GatewayRig(long maxChores) {
    this(maxChores, 2);
  }

  GatewayRig(long maxChores, int size) {
    var ids = IntStream.range(0, size).mapToObj(i -> new ReplicaId("" + (char) ('a' + i))).toList();
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    regions.put(HOME, ids);
    var topology = new Topology(regions, 1);
    replicas = ids.stream().map(id -> new Replica(id, topology, maxChores)).toList();
    gateway =
        Upstream.ofGateway(
            new Upstream.Parts(
                topology,
                (id, _) -> dial(replicas.get(ids.indexOf(id))),
                100_000,
                2 << 20,
                72 << 20,
                () -> {},
                new SplittableRandom(1)),
            HOME,
            () -> census,
            nowNanos);
    served = new ServedTopics(() -> nowNanos, gateway);
    tap = served.tap(untaken::add);
    run(3000);
    first = used();
    second = replicas.get((replicas.indexOf(first) + 1) % size);
  }

  public Replica used() {
    var id = gateway.report(nowNanos).replica().orElseThrow();
    return replicas.stream().filter(replica -> replica.id.equals(id)).findAny().orElseThrow();
  }

  Cursor watch(Topic topic) {
    while (!gateway.fetch(topic, () -> {})) run(1);
    return tap.watch(topic).orElseThrow();
  }

  void setPortBusy(boolean isBusy) {
    tap.setBusy(isBusy);
  }

  void unwatch(Topic topic) {
    tap.unwatch(topic);
  }

  /** The list gets the answer, once the rig has run. */
  List<Topics.Page> read(Topic topic, Cursor after, boolean underWay) {
    var pages = new ArrayList<Topics.Page>();
    served.read(new Topics.Read(topic, after, 1000, 16 << 10, underWay), pages::add);
    return pages;
  }

  List<Outcome> publish(Topic topic) {
    var outcomes = new ArrayList<Outcome>();
    var draft = new Draft(topic, new byte[] {'1'}, null, OptionalLong.empty());
    gateway.publish(List.of(draft), nowNanos, outcomes::addAll);
    return outcomes;
  }

  public void run(int millis) {
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLISECONDS.toNanos(1);
      List.copyOf(ends).forEach(End::pass);
      gateway.turn(nowNanos);
      while (!isPortStuck && !untaken.isEmpty()) {
        changes.addAll(untaken.getFirst());
        tap.taken(untaken.removeFirst());
      }
      for (var replica : replicas) if (!replica.isFrozen) replica.service.turn(nowNanos);
    }
  }

  private Link dial(Replica replica) {
    dials++;
    var near = new End(replica, gateway);
    var far = new End(replica, replica.service);
    near.other = far;
    far.other = near;
    if (replica.isDead) near.close();
    near.link.ping(nowNanos);
    return near.link;
  }

  public final class Replica {
    final ReplicaId id;
    final MemoryLane topics = new MemoryLane(() -> nowNanos);
    public final SliceService service;
    public Fitness fitness = Fitness.WELL;
    final WatchLimit watches = new WatchLimit(MAX_TOPICS);
    boolean canPublish = true;
    boolean keepsItsLane = true;
    boolean isFrozen;
    int publishes;

    /** If present, it has heard nothing from the home since. */
    OptionalLong stalledAtNanos = OptionalLong.empty();

    /** Of what it sends. */
    long bytesPerMilli = Long.MAX_VALUE / 2;

    final Set<Testimony> testimonies = new HashSet<>();
    long sentBytes;
    private boolean isDead;

    Replica(ReplicaId id, Topology topology, long maxChores) {
      this.id = id;
      var source =
          new SliceService.Source(
              topology,
              topology.regions().getFirst(),
              _ -> topics,
              () -> new PlainReader(topics.stored),
              watches,
              maxChores,
              _ -> new Standing(OptionalLong.of(stalledAtNanos.orElse(nowNanos)), false),
              this::publish,
              _ -> canPublish,
              () -> fitness,
              () -> new Electorate(replicas.size(), new Voters(replicas.size(), 0), Epoch.NONE),
              _ -> keepsItsLane && fitness != Fitness.NOT_READY,
              List::of,
              _ -> {},
              (_, testimony) -> testimonies.add(testimony),
              new SealDesk(topology.regions()),
              new UndatedTokens());
      this.service =
          new SliceService(source, new Tempo(topology, HOME).metronome(), () -> {}, nowNanos);
    }

    void kill() {
      isDead = true;
      closeLinks();
    }

    public void closeLinks() {
      ends.stream().filter(end -> end.replica.equals(this)).forEach(End::close);
    }

    long queuedBytes() {
      return ends.stream()
          .filter(end -> end.endpoint.equals(service))
          .mapToLong(End::queuedBytes)
          .sum();
    }

    private void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
      publishes++;
      var cursor = topics.publish(drafts.getFirst().topic(), drafts.getFirst().data());
      answer.accept(List.of(new Outcome.Stored(cursor, false)));
    }
  }

  private final class End implements Pipe {
    final Replica replica;
    final Endpoint endpoint;
    final Link link = new Link(this);
    final ArrayDeque<byte[]> outgoing = new ArrayDeque<>();
    End other;
    long queuedBytes;
    long creditBytes;
    long heardAtNanos = nowNanos;
    boolean isClosed;

    End(Replica replica, Endpoint endpoint) {
      this.replica = replica;
      this.endpoint = endpoint;
      ends.add(this);
    }

    void pass() {
      if (outgoing.isEmpty()) creditBytes = 0;
      if (replica.isFrozen || outgoing.isEmpty()) return;
      other.heardAtNanos = nowNanos;
      creditBytes +=
          endpoint.equals(gateway) ? queuedBytes : Math.min(queuedBytes, replica.bytesPerMilli);
      while (!outgoing.isEmpty() && outgoing.getFirst().length <= creditBytes) {
        byte[] frame = outgoing.removeFirst();
        creditBytes -= frame.length;
        queuedBytes -= frame.length;
        if (!endpoint.equals(gateway)) replica.sentBytes += frame.length;
        inTransit.accept(frame);
        other.link.deliver(frame, other.endpoint, nowNanos);
      }
    }

    @Override
    public ReplicaId peer() {
      return replica.id;
    }

    @Override
    public void send(byte[] head, byte[] body) {
      if (isClosed) return;
      byte[] frame = Arrays.copyOf(head, head.length + body.length);
      System.arraycopy(body, 0, frame, head.length, body.length);
      outgoing.add(frame);
      queuedBytes += frame.length;
    }

    @Override
    public long queuedBytes() {
      return queuedBytes;
    }

    @Override
    public long heardAtNanos() {
      return heardAtNanos;
    }

    @Override
    public void close() {
      for (var end : List.of(this, other)) {
        end.isClosed = true;
        end.outgoing.clear();
        end.queuedBytes = 0;
      }
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }
  }
}
