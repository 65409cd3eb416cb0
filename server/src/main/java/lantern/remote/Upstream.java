package lantern.remote;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import lantern.batch.PartUnpacker;
import lantern.cluster.Region;
import lantern.cluster.Topology;
import lantern.peer.Endpoint;
import lantern.peer.Link;
import lantern.peer.Network;
import lantern.peer.WireReader;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.topic.Cursor;
import lantern.topic.Freshness;
import lantern.topic.Freshness.Standing;
import lantern.topic.Topic;
import lantern.topic.Topics;
import lantern.topic.Topics.Change;
import lantern.topic.Topics.Page;
import lantern.topic.Topics.Read;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's view of its region, through one replica at a time. {@link Topics}, {@link Freshness}
 * and {@link #isReady} are safe on any thread; the rest is for the thread that owns the links.
 */
public final class Upstream implements Endpoint, Topics, Freshness {
  private static final System.Logger LOG = System.getLogger(Upstream.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long REMIND_NANOS = MILLISECONDS.toNanos(500);
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(1000);
  private static final long BATCH_NANOS = MILLISECONDS.toNanos(1);

  /** Pages that wait longer outlive a collection, and then cost more to keep than to send. */
  private static final int BACKLOG_MAX_BYTES = 8 << 20;

  /** With this many reads unanswered, the gateway is in a storm. */
  private static final int STORM_READS = 500;

  /**
   * A replica has this long to bring the gateway level, and is then judged by the gateway's lag.
   */
  private static final long CATCH_UP_NANOS = MILLISECONDS.toNanos(3000);

  private final Supplier<Census> census;
  private final int windowBytes;
  private final Inbox inbox;
  private final Failover failover;
  private final Mirror mirror;
  private final PageRequests pages = new PageRequests();
  private final SharedReads reads;
  private final Filter filter;
  private final PartUnpacker unpacker = new PartUnpacker();
  private final Forwarder forwarder = new Forwarder();
  private final Map<String, Long> moves = new TreeMap<>();
  private final AtomicLong backlogBytes = new AtomicLong();

  /** From the active replica. */
  private Inflow inflow;

  private long tickAtNanos;
  private long sweepAtNanos;
  private long heardAtNanos;

  /** When the gateway last had a reason of its own to lag: a move, a pause, or a full port. */
  private long heldBackAtNanos;

  private volatile Map<Region, Reply.Home> homes = Map.of();
  private volatile boolean ready;

  /**
   * @param maxTopics past this many, clients of another are told to retry
   * @param windowBytes how much may be on its way or wait to be unpacked: of slices, and of pages
   * @param wake asks, from any thread, for a turn soon
   */
  public Upstream(
      Topology topology,
      Region region,
      Network network,
      Supplier<Census> census,
      long maxTopics,
      int windowBytes,
      Runnable wake,
      RandomGenerator random,
      long nowNanos) {
    this.census = census;
    this.windowBytes = windowBytes;
    this.inflow = new Inflow(windowBytes);
    this.inbox = new Inbox(wake, BATCH_NANOS);
    this.failover = new Failover(topology.replicas(region), network, random, nowNanos);
    this.mirror = new Mirror(maxTopics, inbox::nudge);
    this.reads = new SharedReads(mirror, pages);
    this.filter = new Filter(topology, mirror);
    this.tickAtNanos = nowNanos;
    this.sweepAtNanos = nowNanos;
    for (var reason : Failover.Reason.values()) moves.put(reason.label, 0L);
  }

  /** It reaches a replica, or did so a moment ago. */
  public boolean isReady() {
    return ready;
  }

  @Override
  public Standing of(Region home) {
    boolean isCutOff = !ready || homes.getOrDefault(home, Reply.Home.NEVER_HEARD).isCutOff();
    return new Standing(filter.asOfNanos(home), isCutOff);
  }

  @Override
  public boolean fetch(Topic topic, Runnable then) {
    return !ready || mirror.fetch(topic, then);
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return mirror.head(topic);
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    inbox.add(nowNanos -> reads.read(read, answer, nowNanos));
  }

  @Override
  public void backlog(long moreBytes) {
    backlogBytes.addAndGet(moreBytes);
  }

  @Override
  public Tap tap(Consumer<List<Change>> sink) {
    return mirror.tap(sink);
  }

  /** Safe on any thread, like the {@code Publisher} that it stands behind. */
  public void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
    inbox.add(_ -> forwarder.add(drafts, askedAtNanos, answer));
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var from = failover.on(link);
    if (from != null) in.forEachMessage(message -> take(from, Reply.readFrom(message, from.parts)));
  }

  @Override
  public long turn(long nowNanos) {
    long waitNanos = inbox.drain(nowNanos);
    var before = failover.active();
    if (before != null) unpack(before, nowNanos);
    if (nowNanos - tickAtNanos >= 0) tick(nowNanos);
    var active = failover.active();
    if (active != null && active.link.isUp()) {
      inflow.giveCredit(active.outbox, nowNanos);
      filter.send(active.outbox, nowNanos);
      pages.send(active.link, active.outbox, nowNanos);
      forwarder.send(active, nowNanos);
    } else if (!ready) {
      pages.giveUp();
    }
    if (!ready) forwarder.refuseHeld();
    if (!inflow.isEmpty()) waitNanos = Math.min(waitNanos, BATCH_NANOS);
    for (var contact : failover.contacts()) contact.outbox.flush(nowNanos);
    return nowNanos + Math.min(waitNanos, tickAtNanos - nowNanos);
  }

  /** Tells the replica how the gateway stands, without waiting for the next time that is due. */
  public void sendCensus() {
    inbox.add(
        nowNanos -> {
          if (failover.active() instanceof Contact active && active.link.isUp()) {
            active.outbox.add(new Request.Attach(census.get()), nowNanos);
          }
        });
  }

  public UpstreamReport report(long nowNanos) {
    return new UpstreamReport(
        Optional.ofNullable(failover.active()).filter(_ -> ready).map(one -> one.link.peer()),
        failover.spares(nowNanos).stream().map(spare -> spare.link.peer()).toList(),
        mirror.size(),
        pages.size(),
        new TreeMap<>(moves));
  }

  private void take(Contact from, Reply reply) {
    boolean isActive = from.equals(failover.active());
    switch (reply) {
      case Reply.Streamed streamed when isActive ->
          inflow.add(streamed, filter.mayOvertake(streamed));
      case Reply.Paged page when isActive -> inflow.add(page, pages.isUrgent(page));
      case Reply.Streamed _, Reply.Paged _ -> {}
      case Reply.Outcomes outcomes -> forwarder.take(from, outcomes);
      case Reply.Status status -> {
        from.status = status;
        if (isActive) homes = status.homes();
      }
    }
  }

  private void unpack(Contact from, long nowNanos) {
    inflow.takeStream(mirror.hasRoom(), reply -> filter.take(reply, unpacker, from.link, nowNanos));
    mirror.flush();
    if (inflow.isStreamWaiting()) heldBackAtNanos = nowNanos;
    inflow.takePages(backlogBytes.get() < BACKLOG_MAX_BYTES, page -> pages.take(page, unpacker));
  }

  private void tick(long nowNanos) {
    boolean hasSlept = nowNanos - tickAtNanos > REMIND_NANOS;
    tickAtNanos = nowNanos + TICK_NANOS;
    // After a pause of its own every link seems silent, until the sockets have been read.
    if (hasSlept) {
      heldBackAtNanos = nowNanos;
      return;
    }
    var before = failover.active();
    boolean isCalm = pages.size() < STORM_READS;
    var move = failover.review(home -> lagNanos(before, home, nowNanos), isCalm, nowNanos);
    if (move.isPresent()) moved(before, move.get(), nowNanos);
    var active = failover.active();
    if (active != null && active.link.isUp()) {
      heardAtNanos = nowNanos - active.link.silenceNanos(nowNanos);
    }
    setReady(active != null && nowNanos - heardAtNanos <= Failover.GIVE_UP_NANOS);
    for (var contact : failover.contacts()) {
      if (!contact.link.isUp() || nowNanos - contact.remindAtNanos < 0) continue;
      contact.remindAtNanos = nowNanos + REMIND_NANOS;
      var role = contact.equals(active) ? new Request.Attach(census.get()) : new Request.StandBy();
      contact.outbox.add(role, nowNanos);
    }
    forwarder.expire(active, nowNanos);
    reads.dropOldPages(nowNanos);
    if (nowNanos - sweepAtNanos < 0) return;
    sweepAtNanos = nowNanos + SWEEP_NANOS;
    filter.sweep(reads::isReading);
  }

  /** A replica that is fresh but leaves the gateway behind is no better than a stale one. */
  private long lagNanos(@Nullable Contact active, Region home, long nowNanos) {
    if (active == null) return 0;
    long itsOwn = active.lagNanos(home, nowNanos);
    if (nowNanos - heldBackAtNanos < CATCH_UP_NANOS || !filter.knows(home)) return itsOwn;
    return Math.max(itsOwn, Reply.Home.lagNanos(filter.asOfNanos(home), nowNanos));
  }

  private void moved(@Nullable Contact from, Failover.Move move, long nowNanos) {
    filter.resume(move.to().outbox, nowNanos);
    pages.startOver();
    inflow = new Inflow(windowBytes);
    heldBackAtNanos = nowNanos;
    homes = move.to().status.homes();
    move.to().remindAtNanos = nowNanos;
    if (from == null) return;
    from.remindAtNanos = nowNanos;
    moves.merge(move.reason().label, 1L, Long::sum);
    LOG.log(
        System.Logger.Level.INFO,
        "moved to {0} from {1}: {2}",
        move.to().link.peer(),
        from.link.peer(),
        move.reason().label);
  }

  private void setReady(boolean now) {
    if (ready != now) {
      LOG.log(System.Logger.Level.INFO, now ? "ready" : "not ready: it reaches no replica");
    }
    ready = now;
  }
}
