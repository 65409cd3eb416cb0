package lantern.slices.consume;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.batch.PartUnpacker;
import lantern.base.cluster.Column;
import lantern.base.cluster.CopyOnWriteMap;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Metronome;
import lantern.base.peer.Network;
import lantern.base.peer.TaskQueue;
import lantern.base.peer.Tempo;
import lantern.base.peer.WireReader;
import lantern.base.seal.SealDesk;
import lantern.base.serve.KnownHead;
import lantern.base.serve.TapQueue;
import lantern.base.serve.TapQueues;
import lantern.base.serve.TopicSource;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.slices.message.Census;
import lantern.slices.message.Fitness;
import lantern.slices.message.SliceConsumer;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.jspecify.annotations.Nullable;

/**
 * The lanes that a process does not keep, each column's through one replica at a time. A gateway
 * takes all lanes so, and a replica those of the other columns.
 *
 * <p>{@link TopicSource}, {@link Freshness} and the methods that say so are safe on any thread. The
 * rest is for the thread that owns the links.
 */
public final class Upstream implements Endpoint, TopicSource, Freshness {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(1000);
  private static final long BATCH_NANOS = MILLISECONDS.toNanos(1);

  /** Within this, a long replay that has been given a page asks for the next. */
  private static final long NEXT_PAGE_NANOS = MILLISECONDS.toNanos(20);

  /** Pages that wait longer outlive a collection, and then cost more to keep than to send. */
  private static final int PART_MAX_BYTES = 8 << 20;

  /**
   * What the process gives it.
   *
   * @param maxTopics past this many, clients of another are told to retry
   * @param windowBytes how much may be on its way from one replica or wait to be unpacked: of
   *     slices, and of pages
   * @param pagesBytes of pages that wait for the port or are kept for crowds, and of dictionaries
   * @param wake asks, from any thread, for a turn soon
   */
  public record Parts(
      Topology topology,
      Network network,
      long maxTopics,
      int windowBytes,
      long pagesBytes,
      Runnable wake,
      RandomGenerator random) {}

  private final Topology topology;
  private final SliceConsumer consumer;
  private final TaskQueue inbox;
  private final Mirror mirror;
  private final SealDesk seals;
  private final UndatedTokens undatedTokens = new UndatedTokens();
  private final List<ColumnSource> sources = new CopyOnWriteArrayList<>();
  private final Map<LaneId, ColumnSource> byLane = new CopyOnWriteMap<>();
  private final PartUnpacker unpacker = new PartUnpacker();
  private final Forwarder forwarder = new Forwarder();
  private final Map<String, Long> moves = new TreeMap<>();
  private final AtomicLong backlogBytes = new AtomicLong();

  /** The most for the backlog, and for each column's kept pages and its dictionaries. */
  private final long partBytes;

  /** The replica that takes a gateway's publishes, which is one of those in use. */
  private @Nullable Contact publisher;

  private final Metronome beat;

  /** The port's requests wait until then, so that a storm's share their packets. */
  private long askAtNanos = Long.MIN_VALUE;

  private long hurryUntilNanos = Long.MIN_VALUE;
  private boolean isHurried;
  private boolean hasReceived;
  private long tickAtNanos;
  private long sweepAtNanos;
  private boolean hasMetFenced;
  private volatile boolean isFenced;
  private volatile boolean hasEverySource;

  private Upstream(
      Parts parts,
      SliceConsumer consumer,
      Supplier<List<Share>> listedShares,
      Supplier<List<ReplicaId>> replicas,
      Supplier<Census> census,
      Metronome beat,
      long nowNanos) {
    this.beat = beat;
    this.topology = parts.topology;
    this.consumer = consumer;
    this.inbox = new TaskQueue(parts.wake, BATCH_NANOS);
    this.mirror = new Mirror(parts.maxTopics, this::isReachable, inbox::nudge);
    this.partBytes = Math.min(PART_MAX_BYTES, parts.pagesBytes / (1 + 2L * Share.most(consumer)));
    this.seals = new SealDesk(topology.regions());
    this.tickAtNanos = nowNanos;
    this.sweepAtNanos = nowNanos;
    for (var reason : Failover.Reason.values()) moves.put(reason.label, 0L);
    var vetting = new Vetting(consumer, replicas.get().size());
    topology.follow(() -> vetting.setListed(replicas.get().size()));
    topology.follow(() -> seals.add(topology.regions()));
    Consumer<Share> open =
        share -> {
          Predicate<ReplicaId> isPresumed = id -> share.isKeptBy(topology.presumedColumn(id));
          var candidates = new Candidates(replicas.get(), isPresumed, parts.random);
          var failover =
              new Failover(share, candidates, vetting, parts.network, parts.random, tickAtNanos);
          sources.add(
              new ColumnSource(
                  share, failover, mirror, census, undatedTokens, parts.windowBytes, partBytes));
          topology.follow(() -> candidates.list(replicas.get(), isPresumed, parts.random));
        };
    topology.follow(() -> relist(listedShares.get(), open));
  }

  /** A home with few lanes may be the first that a column keeps. */
  private void relist(List<Share> shares, Consumer<Share> open) {
    for (var share : shares) {
      if (sources.stream().noneMatch(it -> it.share.column().equals(share.column()))) {
        open.accept(share);
      }
    }
    sources.forEach(source -> relist(source, shares));
  }

  /** Only a restart changes the count of columns, so each source keeps its own. */
  private void relist(ColumnSource source, List<Share> shares) {
    var next = shares.stream().filter(it -> it.column().equals(source.share.column())).findFirst();
    source.share.list(List.copyOf(next.map(Share::lanes).orElse(List.of())));
    source.filter.addLanes(source.share);
    source.share.lanes().forEach(lane -> byLane.putIfAbsent(lane, source));
  }

  /** Whether every replica in use has removed that home. Safe on any thread. */
  public boolean isRemoved(Region home) {
    return sources.stream().allMatch(source -> source.lacks(home));
  }

  public static Upstream ofGateway(
      Parts parts, Region region, Supplier<Census> census, long nowNanos) {
    var topology = parts.topology;
    var consumer = new SliceConsumer(false, topology.columns(region).size());
    return new Upstream(
        parts,
        consumer,
        () -> Share.all(consumer, topology, region, topology.lanesKeptIn(region)),
        () -> topology.replicas(region),
        census,
        new Tempo(topology, region).metronome(),
        nowNanos);
  }

  /** Takes the other homes' lanes that this column does not keep. */
  public static Upstream ofReplica(Parts parts, ReplicaId self, Column own, long nowNanos) {
    var topology = parts.topology;
    var region = topology.regionOf(self);
    Predicate<LaneId> isTaken =
        lane -> !lane.home().equals(region) && !own.keeps(topology.columnIndex(region, lane));
    var consumer = new SliceConsumer(true, own.count());
    return new Upstream(
        parts,
        consumer,
        () ->
            Share.all(
                consumer,
                topology,
                region,
                topology.lanesKeptIn(region).stream().filter(isTaken).toList()),
        () -> topology.neighbours(self),
        () -> Census.NONE,
        new Tempo(topology, region).metronome(),
        nowNanos);
  }

  /** It reaches some replica, or did so a moment ago. Safe on any thread. */
  public boolean isReady() {
    if (isFenced) return false;
    for (var source : sources) if (source.isReachable()) return true;
    return false;
  }

  /** A replica has told this gateway that it is fenced, and no other serves it. Any thread. */
  public boolean isFenced() {
    return isFenced;
  }

  /** It reaches a replica for each column. Safe on any thread. */
  public boolean hasEverySource() {
    return hasEverySource;
  }

  @Override
  public boolean takes(Topic topic) {
    return byLane.containsKey(topic.lane(topology));
  }

  /** A gateway that reaches no replica is cut off. One that has lost only a column lags. */
  @Override
  public Standing of(Region home) {
    var first = sources.stream().filter(source -> source.share.homes().contains(home)).findFirst();
    var asOfNanos = first.map(source -> source.filter.asOfNanos(home)).orElse(OptionalLong.empty());
    return worstOf(new Standing(asOfNanos, !isReady() || !topology.has(home)), home);
  }

  /** A home is as fresh as its stalest column, kept or taken. */
  public Freshness beside(Freshness kept) {
    return home -> worstOf(kept.of(home), home);
  }

  private Standing worstOf(Standing standing, Region home) {
    var worst = standing;
    for (var source : sources) {
      if (!source.share.homes().contains(home)) continue;
      var next = source.standing(home);
      worst =
          new Standing(
              LanePosition.earlier(worst.asOfNanos(), next.asOfNanos()),
              worst.cutOff() || next.cutOff());
    }
    return worst;
  }

  @Override
  public boolean fetchFor(@Nullable String user, Topic topic, Runnable then) {
    return !sourceOf(topic).isReachable() || mirror.fetch(user, topic, then);
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return mirror.head(topic);
  }

  @Override
  public Epoch quietSince(Topic topic, Cursor head) {
    return mirror.quietSince(topic, head.epoch());
  }

  @Override
  public Optional<KnownHead> known(Topic topic) {
    return mirror.known(topic);
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    inbox.add(_ -> sourceOf(read.topic()).pages.add(read, answer));
  }

  @Override
  public void holdForReplay(Topic topic) {
    sourceOf(topic).pages.hold(topic.lane(topology));
  }

  @Override
  public void backlog(long moreBytes) {
    backlogBytes.addAndGet(moreBytes);
  }

  @Override
  public long keptBytes() {
    return partBytes * sources.size();
  }

  @Override
  public TapQueues taps() {
    return mirror.taps;
  }

  @Override
  public Optional<Cursor> watch(Topic topic, TapQueue tap) {
    return mirror.watch(topic, tap);
  }

  @Override
  public void unwatch(Topic topic, TapQueue tap) {
    mirror.unwatch(topic, tap);
  }

  /** Safe on any thread, like the {@code Publisher} that it stands behind. */
  public void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
    inbox.add(_ -> forwarder.add(drafts, askedAtNanos, answer));
  }

  /** For a gateway's clients. Safe on any thread. */
  public SealDesk seals() {
    return seals;
  }

  /** Tells the replicas how the gateway stands, without waiting until that is due. Any thread. */
  public void sendCensus() {
    inbox.add(
        nowNanos -> {
          for (var source : sources) {
            if (source.failover.active() instanceof Contact active) source.remind(active, nowNanos);
          }
        });
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    hasReceived = true;
    for (var source : sources) {
      if (!(source.failover.on(link) instanceof Contact from)) continue;
      in.forEachMessage(message -> take(source, from, SliceReply.readFrom(message, from.parts)));
      return;
    }
  }

  @Override
  public long turn(long nowNanos) {
    boolean asks = isHurried || nowNanos >= askAtNanos;
    long waitNanos = asks ? inbox.drain(nowNanos) : BATCH_NANOS;
    if (asks && waitNanos == BATCH_NANOS) askAtNanos = beat.after(nowNanos);
    noteHurry(nowNanos);
    boolean isTick = nowNanos - tickAtNanos >= 0;
    unpack(isTick, nowNanos);
    if (isTick) tick(nowNanos);
    if (asks) addWatches();
    for (var source : sources) source.ask(nowNanos);
    if (publisher != null && publisher.link.isUp()) forwarder.send(publisher, nowNanos);
    if (!isReady()) forwarder.refuseHeld();
    if (hasReceived) beat.spend(nowNanos);
    hasReceived = false;
    if (waitNanos == BATCH_NANOS && !isHurried) waitNanos = askAtNanos - nowNanos;
    for (var source : sources) {
      source.flush(nowNanos);
      if (source.hasBacklog()) waitNanos = Math.min(waitNanos, BATCH_NANOS);
    }
    return nowNanos + Math.min(waitNanos, tickAtNanos - nowNanos);
  }

  /**
   * Until then, what the sources send should wait in the sockets. Each has a beat of its own, and
   * would otherwise wake this thread and the client port by itself. Ask after each turn.
   */
  public long readAtNanos() {
    return isHurried ? Long.MIN_VALUE : beat.dueAtNanos();
  }

  /**
   * A gateway's publishes are answered on these links, and a long replay asks for one page at a
   * time. Neither waits for the beat.
   */
  private void noteHurry(long nowNanos) {
    for (var source : sources) {
      if (source.pages.hasLongReplay()) hurryUntilNanos = nowNanos + NEXT_PAGE_NANOS;
    }
    isHurried = !consumer.isReplica() || nowNanos < hurryUntilNanos;
  }

  public UpstreamReport report(long nowNanos) {
    return new UpstreamReport(
        sources.stream().map(source -> source.report(nowNanos)).toList(),
        mirror.size(),
        sources.stream().mapToLong(ColumnSource::readsWaiting).sum(),
        new TreeMap<>(moves));
  }

  private ColumnSource sourceOf(Topic topic) {
    return requireNonNull(
        byLane.get(topic.lane(topology)), "only lanes that are taken are asked for");
  }

  /** The only source is not lost alone: the whole process then says that it is cut off. */
  private boolean isReachable(Topic topic) {
    return consumer.columns() == 1 || sourceOf(topic).isReachable();
  }

  /** Safe on any thread. */
  public UndatedTokens undatedTokens() {
    return undatedTokens;
  }

  private void take(ColumnSource source, Contact from, SliceReply reply) {
    switch (reply) {
      case SliceReply.Streamed streamed -> source.receive(from, streamed);
      case SliceReply.Paged page -> source.receive(from, page);
      case SliceReply.Status status -> {
        source.receive(from, status);
        if (status.fitness() == Fitness.FENCED) leaveFenced(from);
      }
      case SliceReply.Outcomes outcomes -> forwarder.take(from, outcomes);
      case SliceReply.GiveSeals(var answer) -> seals.take(answer);
    }
  }

  /** A new machine may have its id by now, and is dialled only once this link has gone. */
  private void leaveFenced(Contact replica) {
    replica.link.close();
    hasMetFenced = !consumer.isReplica();
  }

  private void addWatches() {
    for (var item : mirror.takeAdded()) {
      sourceOf(item.topic).filter.add(item, item.topic.lane(topology));
    }
  }

  private void unpack(boolean isTick, long nowNanos) {
    // A replica's own lanes may keep its port busy for ever, so the others get a turn each tick.
    boolean isBusy = mirror.taps.isAnyBusy() && !(consumer.isReplica() && isTick);
    boolean hasRoom = mirror.hasRoom();
    for (var source : sources) source.takeStream(hasRoom, isBusy, unpacker, nowNanos);
    mirror.flush();
    boolean takesPages = backlogBytes.get() < partBytes;
    for (var source : sources) source.takePages(takesPages, unpacker);
  }

  private void tick(long nowNanos) {
    boolean hasSlept = nowNanos - tickAtNanos > PAUSE_NANOS;
    tickAtNanos = Metronome.next(TICK_NANOS, nowNanos);
    // After a pause of its own every link seems silent, until the sockets have been read.
    if (hasSlept) {
      sources.forEach(source -> source.notePause(nowNanos));
      return;
    }
    for (var source : sources) {
      source.review(nowNanos).ifPresent(reason -> moves.merge(reason.label, 1L, Long::sum));
    }
    mirror.noteRoom(
        sources.stream().mapToLong(ColumnSource::roomForTopics).min().orElse(Long.MAX_VALUE));
    hasEverySource = sources.stream().allMatch(source -> source.isSettled(nowNanos));
    isFenced =
        (isFenced || hasMetFenced) && sources.stream().noneMatch(it -> it.isServed(nowNanos));
    hasMetFenced = false;
    if (!consumer.isReplica()) choosePublisher(nowNanos);
    forwarder.expire(publisher, nowNanos);
    if (publisher != null && publisher.isAnswering(nowNanos)) askForSeals(publisher, nowNanos);
    if (nowNanos - sweepAtNanos < 0) return;
    sweepAtNanos = nowNanos + SWEEP_NANOS;
    mirror.sweep(topic -> sourceOf(topic).tryDrop(topic));
    sources.forEach(source -> source.filter.retry());
  }

  private void askForSeals(Contact replica, long nowNanos) {
    for (var home : topology.regions()) {
      if (!seals.of(home).isQuestionDue(nowNanos)) continue;
      replica.batcher.add(new SliceRequest.AskSeals(seals.of(home).ask(nowNanos)), nowNanos);
    }
  }

  /** It stays with the one that it has, unless another is better. */
  private void choosePublisher(long nowNanos) {
    var inUse = new ArrayList<Contact>();
    for (var source : sources) if (source.failover.active() instanceof Contact it) inUse.add(it);
    if (inUse.isEmpty()) return;
    publisher =
        Collections.max(
            inUse,
            Comparator.comparing((Contact one) -> one.isAnswering(nowNanos))
                .thenComparing(Contact::takesClients)
                .thenComparing(Contact::isReady)
                .thenComparingLong(Contact::reach)
                .thenComparing(one -> one.equals(publisher)));
  }
}
