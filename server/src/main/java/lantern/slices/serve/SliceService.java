package lantern.slices.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.batch.AppliedLane;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.log.Testimony;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Metronome;
import lantern.base.peer.TaskQueue;
import lantern.base.peer.WireReader;
import lantern.base.seal.SealDesk;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topics;
import lantern.slices.message.Census;
import lantern.slices.message.Electorate;
import lantern.slices.message.Fitness;
import lantern.slices.message.SliceConsumer;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;

/**
 * Serves some of a replica's consumers: gateways, and neighbours of other columns. Like the client
 * port, it needs nothing of consensus.
 */
public final class SliceService implements Endpoint {
  static final int MAX_LINKS = 500;

  private static final long REPORT_EVERY_NANOS = MILLISECONDS.toNanos(50);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(2);

  /** Watches and reads: some milliseconds of them, so that a storm delays no slice by more. */
  private static final int CHORES_PER_TURN = 2048;

  private static final long CLEAR_LINK_NANOS = MILLISECONDS.toNanos(1);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(60_000);

  /**
   * The replica. All of it is safe on any thread.
   *
   * @param readers gives a new one for each gateway
   * @param maxChores how many watches and reads may wait on one service for their turn
   * @param freshness of the lanes that it keeps
   * @param serves whether slices may be taken of a lane
   * @param consumers all that use the replica, through this service and any others
   * @param noteConsumersOfAll is told whether any of those needs a replica that has every lane
   * @param dispute is told what a consumer knows that may show a rollback, again and again
   */
  public record Source(
      Topology topology,
      Region region,
      Function<LaneId, AppliedLane> lanes,
      Supplier<Topics.Reader> readers,
      WatchLimit watches,
      long maxChores,
      Freshness freshness,
      TimedPublisher publisher,
      Predicate<Region> canPublish,
      Supplier<Fitness> fitness,
      Supplier<Electorate> electorate,
      Predicate<LaneId> serves,
      Supplier<List<Attached>> consumers,
      Consumer<Boolean> noteConsumersOfAll,
      BiConsumer<LaneId, Testimony> dispute,
      SealDesk seals,
      UndatedTokens undatedTokens) {}

  /**
   * A {@link lantern.base.admission.PublishService} whose time limits began before it was called.
   */
  public interface TimedPublisher {
    void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer);
  }

  /** A gateway, or a neighbour, that uses this replica. */
  public record Attached(String name, SliceConsumer consumer, Census census, int topics) {}

  private final Source source;
  private final Runnable wake;
  private final TaskQueue inbox;
  private final Map<LaneId, Slicer> slicers = new LinkedHashMap<>();

  /** Rotated, so that the first lanes do not take all of a slow gateway's window. */
  private final ArrayDeque<Slicer> rotation = new ArrayDeque<>();

  private final Map<Link, Downstream> gateways = new LinkedHashMap<>();
  private final BitSet slots = new BitSet();
  private final Departures departures = new Departures();
  private final Desertions desertions = new Desertions();
  private long reportAtNanos;
  private final Metronome beat;

  /** Some consumer is behind, and has room for more. */
  private boolean isCatchingUp;

  private final AtomicBoolean hasNews = new AtomicBoolean();
  private volatile List<Attached> attached = List.of();

  /**
   * @param wake asks, from any thread, for a turn soon
   */
  public SliceService(Source source, Metronome beat, Runnable wake, long nowNanos) {
    this.source = source;
    this.beat = beat;
    this.wake = wake;
    this.inbox = new TaskQueue(wake, POLL_NANOS);
    this.reportAtNanos = nowNanos;
    source.topology.follow(this::addLanes);
  }

  /** A home that is removed keeps its slicers, since consumers may follow its lanes still. */
  private void addLanes() {
    for (var lane : source.topology.lanes())
      slicers.computeIfAbsent(lane, _ -> new Slicer(lane, source, inbox));
    rotation.clear();
    rotation.addAll(slicers.values());
  }

  /** Safe on any thread. */
  public List<Attached> attached() {
    return attached;
  }

  public Departures departures() {
    return departures;
  }

  /** Says, from any thread, that some lane has applied entries. */
  public void noteApplied() {
    if (attached.isEmpty()) return;
    hasNews.set(true);
    wake.run();
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var gateway = gateways.computeIfAbsent(link, _ -> admit(link, nowNanos));
    boolean wasAttached = gateway.attached().isPresent();
    in.forEachMessage(message -> gateway.receive(SliceRequest.readFrom(message), nowNanos));
    // One that has just moved here lags until it is told its positions.
    if (!wasAttached && gateway.attached().isPresent()) reportAtNanos = nowNanos;
    workOffExcess(gateway, nowNanos);
  }

  /** Links are not read meanwhile, so what comes faster than it is taken up waits in them. */
  private void workOffExcess(Downstream gateway, long nowNanos) {
    if (gateway.chores() <= source.maxChores / gateways.size()) return;
    long waiting = gateways.values().stream().mapToLong(Downstream::chores).sum();
    gateway.work(waiting - source.maxChores, nowNanos);
  }

  @Override
  public long turn(long nowNanos) {
    boolean reports = nowNanos - reportAtNanos >= 0;
    if (reports) rotation.forEach(Slicer::mark);
    long waitNanos = inbox.drain(nowNanos);
    if (reports || isCatchingUp || !hasNews.get() || beat.isDue(nowNanos)) pass(nowNanos);
    else waitNanos = Math.min(waitNanos, beat.offbeatOf(beat.dueAtNanos()) - nowNanos);
    if (isCatchingUp) waitNanos = 0;
    if (reports) report(nowNanos);
    for (var gateway : gateways.values()) {
      if (gateway.work(Math.ceilDiv(CHORES_PER_TURN, gateways.size()), nowNanos)) waitNanos = 0;
      if (gateway.flush(nowNanos)) waitNanos = Math.min(waitNanos, CLEAR_LINK_NANOS);
    }
    // A report goes with its beat's slices, if there are any, and so needs no write of its own.
    return nowNanos + Math.min(waitNanos, beat.offbeatOf(reportAtNanos) - nowNanos);
  }

  /** Sends slices. News costs a write to each consumer, so it goes once a beat. */
  private void pass(long nowNanos) {
    if (hasNews.getAndSet(false)) beat.spend(nowNanos);
    isCatchingUp = false;
    rotation.add(rotation.removeFirst());
    for (var slicer : rotation) isCatchingUp |= slicer.turn(nowNanos);
  }

  private Downstream admit(Link link, long nowNanos) {
    int slot = slots.nextClearBit(0);
    if (slot == MAX_LINKS) throw new WireReader.Malformed("too many gateways");
    var gateway = new Downstream(slot, link, source, slicers, inbox, desertions);
    slots.set(slot);
    reportAtNanos = nowNanos;
    return gateway;
  }

  private void report(long nowNanos) {
    dropThoseWhoLeft(nowNanos);
    attached = gateways.values().stream().flatMap(one -> one.attached().stream()).toList();
    var homes = new LinkedHashMap<Region, SliceReply.Home>();
    source
        .topology
        .homesKeptIn(source.region)
        .forEach(home -> homes.put(home, standingWith(home, nowNanos)));
    var consumers = source.consumers.get();
    source.noteConsumersOfAll.accept(
        consumers.stream().anyMatch(one -> one.consumer.columns() <= 1));
    int load = consumers.size() + desertions.recent(nowNanos);
    var status =
        new SliceReply.Status(source.fitness.get(), load, homes)
            .withRoomFor(source.watches.roomToShare(consumers.size()))
            .with(source.electorate.get())
            .with(source.undatedTokens.rule());
    for (var slicer : rotation) slicer.tell(nowNanos);
    rotation.forEach(Slicer::dispute);
    for (var gateway : gateways.values()) gateway.report(status, nowNanos);
    reportAtNanos = Metronome.next(gateways.isEmpty() ? IDLE_NANOS : REPORT_EVERY_NANOS, nowNanos);
  }

  /** Dropping a filter reads every table through, so only one is dropped at a time. */
  private void dropThoseWhoLeft(long nowNanos) {
    boolean mayDropFilter = true;
    for (var all = gateways.values().iterator(); all.hasNext(); ) {
      var gateway = all.next();
      boolean isClosed = gateway.closeIfGone(departures, nowNanos);
      if (!gateway.hasLeft()) continue;
      if (rotation.stream().anyMatch(lane -> lane.topicsOf(gateway) > 0)) {
        if (!mayDropFilter) continue;
        mayDropFilter = false;
      }
      rotation.forEach(lane -> lane.remove(gateway));
      if (!isClosed) continue;
      slots.clear(gateway.slot);
      all.remove();
    }
  }

  private SliceReply.Home standingWith(Region home, long nowNanos) {
    var standing = source.freshness.of(home);
    int servedLanes = 0;
    for (var lane : source.topology.lanes(home)) {
      if (source.serves.test(lane)) servedLanes |= 1 << lane.number();
    }
    return new SliceReply.Home(
        SliceReply.Home.lagNanos(standing.asOfNanos(), nowNanos),
        standing.cutOff(),
        source.canPublish.test(home),
        servedLanes);
  }
}
