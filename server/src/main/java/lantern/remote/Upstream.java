package lantern.remote;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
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
import lantern.topic.Topic;
import lantern.topic.Topics;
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

  /** With this many reads and watches unanswered, the gateway is in a storm or has just moved. */
  private static final int BUSY_REQUESTS = 500;

  private final List<Region> homes;
  private final Supplier<Census> census;
  private final Inbox inbox;
  private final Failover failover;
  private final Mirror mirror;
  private final SharedReads reads;
  private final Forwarder forwarder = new Forwarder();
  private final Map<String, Long> moves = new TreeMap<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private long tickAtNanos;
  private long sweepAtNanos;
  private long heardAtNanos;
  private boolean isBusy;
  private volatile Map<Region, Standing> standings = Map.of();
  private volatile boolean ready;

  /**
   * @param maxTopics past this many, clients of another are told to retry
   * @param wake asks, from any thread, for a turn soon
   */
  public Upstream(
      Topology topology,
      Region region,
      Network network,
      Supplier<Census> census,
      long maxTopics,
      Runnable wake,
      RandomGenerator random,
      long nowNanos) {
    this.homes = topology.regions();
    this.census = census;
    this.inbox = new Inbox(wake, BATCH_NANOS);
    this.failover = new Failover(topology.replicas(region), network, random, nowNanos);
    this.mirror = new Mirror(maxTopics, () -> inbox.add(_ -> {}));
    this.reads = new SharedReads(mirror);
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
    var standing = standings.getOrDefault(home, Contact.NEVER_HEARD);
    return ready ? standing : new Standing(standing.asOfNanos(), true);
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
    if (from != null) in.forEachMessage(message -> take(from, Reply.readFrom(message), nowNanos));
  }

  private void take(Contact from, Reply reply, long nowNanos) {
    switch (reply) {
      case Reply.Live live -> mirror.take(live);
      case Reply.Head head -> mirror.take(head, from, nowNanos).ifPresent(reads::jumped);
      case Reply.NoHead(long watchId) -> mirror.refuse(watchId);
      case Reply.Paged page -> reads.take(page, nowNanos);
      case Reply.NoPage none -> reads.take(none);
      case Reply.Outcomes outcomes -> forwarder.take(from, outcomes);
      case Reply.Progress progress -> {
        from.note(progress);
        if (from.equals(failover.active())) show(from);
      }
    }
  }

  @Override
  public long turn(long nowNanos) {
    mirror.flush();
    long waitNanos = inbox.drain(nowNanos);
    if (nowNanos - tickAtNanos >= 0) tick(nowNanos);
    var active = failover.active();
    if (active != null && active.link.isUp()) {
      mirror.takeRequests().forEach(request -> active.outbox.add(request, nowNanos));
      reads.send(active.outbox, nowNanos);
      forwarder.send(active, nowNanos);
      pacePages(active, nowNanos);
      if (active.holdsPages) waitNanos = Math.min(waitNanos, BATCH_NANOS);
    } else if (!ready) {
      reads.giveUp();
      forwarder.refuseHeld();
    }
    for (var contact : failover.contacts()) contact.outbox.flush(nowNanos);
    return nowNanos + Math.min(waitNanos, tickAtNanos - nowNanos);
  }

  public UpstreamReport report(long nowNanos) {
    return new UpstreamReport(
        Optional.ofNullable(failover.active()).filter(_ -> ready).map(one -> one.link.peer()),
        failover.spares(nowNanos).stream().map(spare -> spare.link.peer()).toList(),
        mirror.size(),
        reads.waiting(),
        new TreeMap<>(moves));
  }

  private void pacePages(Contact active, long nowNanos) {
    boolean hold = backlogBytes.get() > BACKLOG_MAX_BYTES / (active.holdsPages ? 2 : 1);
    if (hold != active.holdsPages) active.outbox.add(new Request.HoldPages(hold), nowNanos);
    active.holdsPages = hold;
  }

  private void tick(long nowNanos) {
    boolean hasSlept = nowNanos - tickAtNanos > REMIND_NANOS;
    tickAtNanos = nowNanos + TICK_NANOS;
    // After a pause of its own every link seems silent, until the sockets have been read.
    if (hasSlept) return;
    var before = failover.active();
    var served = before == null || mirror.isStuck() ? standings : before.standings();
    // Requests that pile up behind a frozen replica are no reason to wait for it.
    if (before != null && before.link.silenceNanos(nowNanos) < 2 * TICK_NANOS) {
      noteWorkOutstanding();
    }
    var move = failover.review(served, new Failover.Stake(mirror.size(), isBusy), nowNanos);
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
    mirror.sweep(reads::isReading);
    mirror.retryRefused();
  }

  private void moved(@Nullable Contact from, Failover.Move move, long nowNanos) {
    mirror.startOver();
    reads.startOver();
    noteWorkOutstanding();
    show(move.to());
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

  /**
   * Adopts the active replica's standings, once the taps have the events that they cover. While a
   * home has heads from an earlier replica, it is only as fresh as the staler of the two.
   */
  private void show(Contact active) {
    mirror.flush();
    var next = new HashMap<Region, Standing>();
    for (var home : homes) {
      var offered = active.standing(home);
      var held = standings.getOrDefault(home, Contact.NEVER_HEARD).asOfNanos();
      boolean isHeldBack =
          !mirror.isKeptUp(home) && (held.isEmpty() || active.isCurrentAt(home, held.getAsLong()));
      next.put(home, isHeldBack ? new Standing(held, offered.cutOff()) : offered);
    }
    standings = next;
  }

  private void noteWorkOutstanding() {
    isBusy = reads.waiting() + mirror.unanswered() >= BUSY_REQUESTS;
  }

  private void setReady(boolean now) {
    if (ready != now) {
      LOG.log(System.Logger.Level.INFO, now ? "ready" : "not ready: it reaches no replica");
    }
    ready = now;
  }
}
