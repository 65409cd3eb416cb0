package lantern.replication.relay.pull;

import java.util.List;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.log.LogId;
import lantern.base.meter.Streak;
import lantern.base.topic.Epoch;
import lantern.replication.plan.Split;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Served;
import lantern.replication.wan.RateGrant;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/** A replica of another region, as a lane's puller sees it: what it has, and what it owes. */
final class RemoteSource {
  /** A full link may drop this much of one flow in a row. */
  private static final long LOSS_RUN_BYTES = 12_000;

  private static final int LOSS_RUN_BEATS = 6;

  private final WanLink link;
  private final boolean isHome;
  private final OpenRequests repairs;
  private final OpenRequests stripes;

  /** It is being given up, and is asked for nothing more. */
  private final Streak dismissed = new Streak();

  private @Nullable Advert advert;
  private @Nullable ParentSubscription subscription;
  private Head head = new Head(0, 0, 0);
  private long spokeAtNanos;
  private long spentUntilNanos = Long.MIN_VALUE;

  RemoteSource(WanLink link, WanCodec codec, boolean isHome, RandomGenerator random) {
    this.link = link;
    this.isHome = isHome;
    int series = random.nextInt(Integer.MAX_VALUE);
    this.repairs = new OpenRequests(link, codec, series);
    this.stripes = new OpenRequests(link, codec, (series ^ (1 << 30)) % Integer.MAX_VALUE);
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
    return isFeeding() || !repairs.isEmpty();
  }

  /** Whether it is to send entries that are yet to be written. */
  boolean isFeeding() {
    return subscription != null || !stripes.isEmpty();
  }

  ParentSubscription subscribe(int id, Epoch askedIn, long from, long nowNanos) {
    subscription = new ParentSubscription(id, askedIn, from, nowNanos);
    return subscription;
  }

  void request(List<Range> ranges, Reassembly reassembly, long nowNanos) {
    repairs.add(ranges, 0, reassembly, nowNanos);
  }

  void requestStripes(List<Range> ranges, int count, Reassembly reassembly, long nowNanos) {
    stripes.add(ranges, count, reassembly, nowNanos);
  }

  /** The bytes a second that its stripes take. */
  long stripesRate() {
    return advert == null ? 0 : advert.rate() * stripes.stripes() / Split.STRIPES;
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
    return repairs.waitNanos(nowNanos);
  }

  void receive(Served served, Reassembly reassembly) {
    repairs.receive(served, reassembly);
    stripes.receive(served, reassembly);
  }

  /** Repeats the last requests if it is time, and returns when to call again. */
  long repeatRequest(Reassembly reassembly, long nowNanos) {
    if (dismissed.holds()) return Long.MAX_VALUE;
    return Math.min(repairs.repeat(reassembly, nowNanos), stripes.repeat(reassembly, nowNanos));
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
    repairs.writeOff(reassembly, nowNanos);
    stripes.writeOff(reassembly, nowNanos);
  }

  /** For when another puller may be asking for the same bytes. */
  void withdrawOverdueRequests(long nowNanos) {
    if (requestWaitNanos(nowNanos) >= RelayTiming.POLL_NANOS) repairs.withdraw(nowNanos);
  }

  void withdrawStripes(long nowNanos) {
    stripes.withdraw(nowNanos);
  }
}
