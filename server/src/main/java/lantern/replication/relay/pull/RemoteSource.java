package lantern.replication.relay.pull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.log.LogId;
import lantern.base.meter.Streak;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Request;
import lantern.replication.relay.message.WanMessage.Served;
import lantern.replication.wan.RateGrant;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/** A replica of another region, as a lane's puller sees it: what it has, and what it owes. */
final class RemoteSource {
  /** A full link may drop this much of one flow in a row. */
  private static final long LOSS_RUN_BYTES = 12_000;

  private static final int LOSS_RUN_BEATS = 6;

  private record Asked(Request request, long atNanos) {}

  private final WanLink link;
  private final WanCodec codec;
  private final boolean isHome;
  private final Deque<Asked> asked = new ArrayDeque<>();

  /** It is being given up, and is asked for nothing more. */
  private final Streak dismissed = new Streak();

  private @Nullable Advert advert;
  private @Nullable ParentSubscription subscription;
  private Head head = new Head(0, 0, 0);
  private long spokeAtNanos;
  private int series;
  private long requests;
  private long repeatAtNanos;
  private long spentUntilNanos = Long.MIN_VALUE;

  RemoteSource(WanLink link, WanCodec codec, boolean isHome, RandomGenerator random) {
    this.link = link;
    this.codec = codec;
    this.isHome = isHome;
    this.series = random.nextInt(Integer.MAX_VALUE);
  }

  WanLink link() {
    return link;
  }

  Region region() {
    return link.region();
  }

  boolean isHome() {
    return isHome;
  }

  /** Its latest word, however old. */
  @Nullable Advert advert() {
    return advert;
  }

  @Nullable ParentSubscription subscription() {
    return subscription;
  }

  /** Something of this lane has come from it. */
  void spoke(long nowNanos) {
    spokeAtNanos = nowNanos;
    dismissed.reset();
  }

  long spokeAtNanos() {
    return spokeAtNanos;
  }

  void receive(Advert advert) {
    this.advert = advert;
    this.head = advert.head();
  }

  void receive(Head head) {
    this.head = head;
  }

  /** It counts as silent until its next advert. */
  void fellSilent() {
    advert = null;
  }

  /**
   * Stops asking it, and returns whether it may be written off. One that is heard, but has long
   * said nothing of the lane, may have had none of the orders. The last may yet arrive, and is
   * answered.
   */
  boolean dismiss(long nowNanos) {
    boolean mayLackOrders =
        nowNanos - spokeAtNanos >= RelayTiming.FORGET_NANOS
            && link.silenceNanos(nowNanos) < RelayTiming.LEASE_NANOS;
    if (!mayLackOrders) return true;
    if (subscription != null) subscription.stop(WanMessage.Stop.NOW);
    long answerNanos = link.roundTripNanos() + RelayTiming.PAUSE_NANOS;
    return dismissed.note(true, nowNanos).hasLasted(answerNanos, nowNanos);
  }

  long clockMillis() {
    return head.clockMillis();
  }

  long heardAtNanos(long nowNanos) {
    return nowNanos - link.silenceNanos(nowNanos);
  }

  /**
   * When it has promised to be heard again. Any datagram on the link will do, and a full link gets
   * time to drop a run of them.
   */
  long dueAtNanos(long nowNanos) {
    long beatNanos = subscription == null ? 0 : subscription.beatNanos();
    if (beatNanos == 0) beatNanos = head.beatNanos();
    long quietNanos = beatNanos + link.peerSlackNanos() + link.overtakenNanos();
    var grant = link.inbound();
    if (grant.limited() || grant.queue() != RateGrant.Queue.SHORT) {
      quietNanos += Math.min(LOSS_RUN_BEATS * beatNanos, RelayTiming.LEASE_NANOS);
      quietNanos += LOSS_RUN_BYTES * 1_000_000_000 / grant.rate();
    }
    long forgetAtNanos = spokeAtNanos + RelayTiming.FORGET_NANOS;
    long promisedAtNanos = heardAtNanos(nowNanos) + quietNanos;
    if (subscription == null) return Math.min(promisedAtNanos, forgetAtNanos);
    // A parent that has just come back may be about to act on an order that is on its way. Until it
    // speaks of the lane it may be a new process, which has promised no beat.
    long answerAtNanos = link.resumedAtNanos() + link.roundTripNanos() + 2 * RelayTiming.POLL_NANOS;
    if (spokeAtNanos < link.resumedAtNanos())
      promisedAtNanos = Math.max(promisedAtNanos, answerAtNanos);
    return Math.min(promisedAtNanos, Math.max(forgetAtNanos, answerAtNanos));
  }

  /** Whether this neighbour of another source says that it has just lost sight of it. */
  boolean hasGivenUp(RemoteSource other) {
    return advert != null && advert.lost().contains(other.link.peer());
  }

  /** The last position that it is known to have. */
  long position() {
    return Math.max(head.position(), subscription == null ? 0 : subscription.lastPosition());
  }

  /** Whether it has more of this mark's epoch. Positions mean nothing across epochs. */
  boolean isAheadOf(LogId mark) {
    return advert != null
        && position() > mark.position()
        && (mark.position() == 0 || advert.epoch().equals(mark.epoch()));
  }

  boolean isOfEpoch(Epoch epoch) {
    return advert != null && advert.epoch().equals(epoch);
  }

  /** Whether its link cannot keep up with what it is asked for. */
  boolean isFull() {
    return link.inbound().isFull(link.peerDemand());
  }

  boolean isSubscribed() {
    return subscription != null && !subscription.isStopping();
  }

  boolean owesAnything() {
    return subscription != null || !asked.isEmpty();
  }

  ParentSubscription subscribe(int id, Epoch askedIn, long from, long nowNanos) {
    subscription = new ParentSubscription(id, askedIn, from, nowNanos);
    return subscription;
  }

  void request(List<Range> ranges, Reassembly reassembly, long nowNanos) {
    // The last one goes again, since finding out that it was lost would take a round trip.
    if (!asked.isEmpty()) sendAgain(reassembly, nowNanos);
    asked.add(new Asked(new Request(series, ++requests, ranges), nowNanos));
    codec.send(link, asked.getLast().request, nowNanos);
    repeatAtNanos = nowNanos + RelayTiming.FAST_NANOS;
  }

  /** How many bytes may be requested now, if they are to be asked for at this rate. */
  long allowance(long rate, long nowNanos) {
    spentUntilNanos = Math.max(spentUntilNanos, nowNanos - RelayTiming.SLOW_NANOS);
    return (nowNanos - spentUntilNanos) * rate / 1_000_000_000;
  }

  void spend(long bytes, long rate) {
    spentUntilNanos += bytes * 1_000_000_000 / rate;
  }

  /** How much longer than a round trip its oldest request has taken. */
  long requestWaitNanos(long nowNanos) {
    if (asked.isEmpty()) return 0;
    return Math.max(0, nowNanos - asked.getFirst().atNanos - link.roundTripNanos());
  }

  void receive(Served served, Reassembly reassembly) {
    if (served.series() == series) releaseRequests(served.throughNumber(), reassembly);
  }

  /** Repeats the last request if it is time, and returns when to call again. */
  long repeatRequest(Reassembly reassembly, long nowNanos) {
    if (asked.isEmpty() || dismissed.holds()) return Long.MAX_VALUE;
    if (nowNanos >= repeatAtNanos) {
      sendAgain(reassembly, nowNanos);
      repeatAtNanos =
          nowNanos
              + (link.inbound().isThin() ? 2 * RelayTiming.POLL_NANOS : RelayTiming.SLOW_NANOS);
    }
    return repeatAtNanos;
  }

  void dropSubscriptionIfDone() {
    if (subscription == null || !subscription.isDone()) return;
    head = new Head(position(), head.clockMillis(), head.beatNanos());
    subscription = null;
  }

  void unsubscribe(Reassembly reassembly) {
    if (subscription != null) subscription.writeOff(reassembly);
    subscription = null;
  }

  /** Expects nothing more from it, so that what it owed can be asked of others. */
  void writeOff(Reassembly reassembly, long nowNanos) {
    unsubscribe(reassembly);
    if (asked.isEmpty()) return;
    releaseRequests(requests, reassembly);
    cancelRequests(nowNanos); // Should the source still hear this end.
  }

  /**
   * For when another puller may be asking for the same bytes. They stay owed until the source has
   * answered, since some may be on their way.
   */
  void withdrawOverdueRequests(long nowNanos) {
    if (requestWaitNanos(nowNanos) < RelayTiming.POLL_NANOS) return;
    if (asked.getLast().request.ranges().isEmpty()) return;
    asked.add(new Asked(cancelRequests(nowNanos), nowNanos));
  }

  /** A new series cancels the old one's requests. */
  private Request cancelRequests(long nowNanos) {
    series = (series + 1) % Integer.MAX_VALUE;
    var empty = new Request(series, ++requests, List.of());
    codec.send(link, empty, nowNanos);
    return empty;
  }

  /** Less what has arrived, since a source that has restarted would send that a second time. */
  private void sendAgain(Reassembly reassembly, long nowNanos) {
    var last = asked.getLast().request;
    var ranges =
        last.ranges().stream().flatMap(it -> reassembly.missing(it.from(), it.until()).stream());
    codec.send(
        link,
        new Request(series, last.number(), ranges.limit(WanCodec.MAX_RANGES).toList()),
        nowNanos);
  }

  private void releaseRequests(long throughNumber, Reassembly reassembly) {
    while (!asked.isEmpty() && asked.getFirst().request.number() <= throughNumber) {
      for (var range : asked.removeFirst().request.ranges()) {
        reassembly.release(range.from(), range.until());
      }
    }
  }
}
