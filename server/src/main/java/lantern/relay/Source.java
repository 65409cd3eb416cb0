package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import lantern.cluster.Region;
import lantern.log.LogId;
import lantern.relay.Ranges.Range;
import lantern.relay.WanMessage.Advert;
import lantern.relay.WanMessage.Head;
import lantern.relay.WanMessage.Request;
import lantern.relay.WanMessage.Served;
import lantern.wan.WanLink;
import org.jspecify.annotations.Nullable;

/** A replica of another region, as a lane's puller sees it: what it has, and what it owes. */
final class Source {
  /** The most in one request, so that it fits a datagram. */
  static final int MAX_RANGES = 128;

  /** How long past its promised beat a source must be quiet to count as silent. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(110);

  /** A full link may drop this much of one flow in a row. */
  private static final long LOSS_RUN_BYTES = 12_000;

  private record Asked(Request request, long atNanos) {}

  private final WanLink link;
  private final WanCodec codec;
  private final boolean isHome;
  private final int series;
  private final Deque<Asked> asked = new ArrayDeque<>();

  private @Nullable Advert advert;
  private @Nullable Subscription subscription;
  private Head head = new Head(0, 0, 0);
  private long advertAtNanos;
  private long requests;
  private long repeatAtNanos;
  private long spentUntilNanos = Long.MIN_VALUE;

  Source(WanLink link, WanCodec codec, boolean isHome, RandomGenerator random) {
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

  @Nullable Subscription subscription() {
    return subscription;
  }

  void receive(Advert advert, long nowNanos) {
    this.advert = advert;
    this.head = advert.head();
    this.advertAtNanos = nowNanos;
  }

  void receive(Head head) {
    this.head = head;
  }

  /** It counts as silent until its next advert. */
  void fellSilent() {
    advert = null;
  }

  long clockMillis() {
    return head.clockMillis();
  }

  /**
   * When it will count as silent, unless more is heard. Any datagram on the link will do, and one
   * that is losing many is given longer, since what it has in flight would be sent twice.
   */
  long silentAtNanos(long nowNanos) {
    if (advert == null) return nowNanos;
    long beatNanos = subscription == null ? 0 : subscription.beatNanos();
    long quietNanos = (beatNanos > 0 ? beatNanos : head.beatNanos()) + PATIENCE_NANOS;
    var grant = link.inbound();
    if (grant.limited())
      quietNanos += Beats.SLOW_NANOS + LOSS_RUN_BYTES * 1_000_000_000 / grant.rate();
    long linkNanos = nowNanos - link.silenceNanos(nowNanos) + quietNanos;
    return Math.min(linkNanos, advertAtNanos + Beats.FORGET_NANOS);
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

  Subscription subscribe(int id, long from, long nowNanos) {
    subscription = new Subscription(id, from, nowNanos);
    return subscription;
  }

  void request(List<Range> ranges, long nowNanos) {
    // The last one goes again, since finding out that it was lost would take a round trip.
    if (!asked.isEmpty()) codec.send(link, asked.getLast().request, nowNanos);
    asked.add(new Asked(new Request(series, ++requests, ranges), nowNanos));
    codec.send(link, asked.getLast().request, nowNanos);
    repeatAtNanos = nowNanos + Beats.FAST_NANOS;
  }

  /** How many bytes may be requested now, if they are to be asked for at this rate. */
  long allowance(long rate, long nowNanos) {
    spentUntilNanos = Math.max(spentUntilNanos, nowNanos - Beats.SLOW_NANOS);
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
  long repeatRequest(long nowNanos) {
    if (asked.isEmpty()) return Long.MAX_VALUE;
    if (nowNanos >= repeatAtNanos) {
      codec.send(link, asked.getLast().request, nowNanos);
      repeatAtNanos =
          nowNanos + (link.inbound().isThin() ? 2 * Beats.POLL_NANOS : Beats.SLOW_NANOS);
    }
    return repeatAtNanos;
  }

  void dropSubscriptionIfDone() {
    if (subscription == null || !subscription.isDone()) return;
    head = new Head(position(), head.clockMillis(), head.beatNanos());
    subscription = null;
  }

  /** Expects nothing more from it, so that what it owed can be asked of others. */
  void writeOff(Reassembly reassembly) {
    if (subscription != null) subscription.writeOff(reassembly);
    subscription = null;
    releaseRequests(requests, reassembly);
  }

  private void releaseRequests(long throughNumber, Reassembly reassembly) {
    while (!asked.isEmpty() && asked.getFirst().request.number() <= throughNumber) {
      for (var range : asked.removeFirst().request.ranges()) {
        reassembly.release(range.from(), range.until());
      }
    }
  }
}
