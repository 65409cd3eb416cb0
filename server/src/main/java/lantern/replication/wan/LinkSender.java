package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import lantern.base.cluster.ReplicaId;
import lantern.base.meter.RecentRate;
import lantern.base.peer.Datagrams;
import lantern.replication.wan.Header.Kind;
import lantern.replication.wan.Header.Pace;

/** The sending half of a link: packs messages into datagrams, adds parity, and keeps the pace. */
final class LinkSender {
  interface Headers {
    Header next(Kind kind, int placeInGroup, boolean isData, Pace pace, long nowNanos);
  }

  /** A parity group is closed when it is this old, so a rebuilt datagram is at most this late. */
  static final long GROUP_NANOS = MILLISECONDS.toNanos(50);

  /** Rebuilds all but one in 700 of the datagrams that a link with 0.5% loss drops. */
  private static final int LOSSY_GROUP = 10;

  /** On a link that loses nothing, a thin flow's small groups get no more parity than this. */
  private static final int DATA_PER_PARITY = 10;

  /** A group this large always gets both blocks, which are a tenth of it. */
  private static final int CLEAN_GROUP = 2 * DATA_PER_PARITY;

  /** The pace of what is fresh, on a link that has not been found full. */
  private static final long FRESH_RATE = 125_000_000;

  /** Turns come late, so this much of the time that was not used may be made up for. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

  /** The same for a sender that had bytes waiting, and so lost the time to its own host. */
  private static final long MAX_LATE_NANOS = MILLISECONDS.toNanos(200);

  /** For how long alarms are ignored after a false one. */
  private static final long FALSE_ALARM_NANOS = SECONDS.toNanos(5);

  private static final long MAX_BURST_BYTES = 256 << 10;

  /** What has lately been sent is averaged over this long. */
  private static final long RECENT_NANOS = MILLISECONDS.toNanos(200);

  /** When other flows are shed, the rest may send this many times as much, to make up for drops. */
  private static final double FREED_GAIN = 1.5;

  /** By then their receivers have seen the room, and raised their grants. */
  private static final long FREED_NANOS = SECONDS.toNanos(1);

  private final ReplicaId peer;
  private final Datagrams datagrams;
  private final Headers headers;
  private final Parity parity = new Parity();
  private final Comeback comeback;
  private final RecentRate recent = new RecentRate(RECENT_NANOS);

  private ByteBuffer open = ByteBuffer.allocate(0);
  private Priority openPriority = Priority.CONTROL;
  private RateGrant grant = RateGrant.INITIAL;
  private long demand;
  private long groupEndsNanos;
  private long parityBudgetBytes;
  private long sentAtNanos;
  private long paidUntilNanos;
  private Priority paidPriority = Priority.FRESH;
  private long pacedUntilNanos;
  private long heldBackSinceNanos;
  private long heldBackUntilNanos = Long.MIN_VALUE;
  private boolean sawQueue = true;
  private long roundTripNanos;
  private long freedRate;
  private long freedUntilNanos = Long.MIN_VALUE;
  private boolean isWaiting;

  /** The turn that ended a wait, and how late it came. */
  private long resumedAtNanos;

  private long lateNanos;

  LinkSender(ReplicaId peer, Datagrams datagrams, Headers headers, long nowNanos) {
    this.peer = peer;
    this.datagrams = datagrams;
    this.headers = headers;
    this.comeback = new Comeback(nowNanos);
    this.sentAtNanos = nowNanos;
    this.pacedUntilNanos = nowNanos;
    this.paidUntilNanos = nowNanos - BURST_NANOS;
  }

  RateGrant grant() {
    return grant;
  }

  void obey(RateGrant grant, long roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
    this.grant = grant;
    sawQueue |= grant.queue() != RateGrant.Queue.SHORT;
    if (grant.isFull(demand) && sentAtNanos < pacedUntilNanos)
      datagrams.fallsBehind(peer, grant.extraDelayNanos() > RateControl.QUEUE_NANOS / 4);
  }

  /**
   * Until this link's receiver has had its say, a backlog gets less than its rate, and far less if
   * that rate is only a guess. If the receiver then saw no queue, the alarm came from another
   * link's own bottleneck, and the next ones are ignored.
   */
  void holdBack(long nowNanos) {
    if (!sawQueue && nowNanos - heldBackSinceNanos < FALSE_ALARM_NANOS) return;
    if (nowNanos >= heldBackUntilNanos) {
      heldBackSinceNanos = nowNanos;
      sawQueue = false;
    }
    heldBackUntilNanos = nowNanos + roundTripNanos + Gauge.WINDOW_NANOS;
  }

  /** The grant is about to fall, for drops that were other flows' doing. Those have now stopped. */
  void takeFreedRoom(long nowNanos) {
    freedRate = (long) (FREED_GAIN * Math.max(recent.perSecond(nowNanos), (double) demand));
    freedUntilNanos = freedRate > 0 ? nowNanos + FREED_NANOS : Long.MIN_VALUE;
  }

  /** Its region has been away, and is about to ask for all that it has missed. */
  void comeBack(long nowNanos) {
    comeback.begin(nowNanos);
  }

  void followEgressRoom(double room, long nowNanos) {
    comeback.follow(room, nowNanos);
  }

  void noteOthersQueue(long nowNanos) {
    comeback.backOff(recent.perSecond(nowNanos), demand, nowNanos);
  }

  long demand() {
    return demand;
  }

  void addDemand(long bytesPerSecond) {
    demand += bytesPerSecond;
  }

  long idleNanos(long nowNanos) {
    return open.position() > 0 ? 0 : nowNanos - sentAtNanos;
  }

  long readyAtNanos() {
    return paidUntilNanos;
  }

  /** Asking and being refused is what tells the receiver that a higher rate would be used. */
  boolean isReady(long nowNanos) {
    boolean wasWaiting = isWaiting;
    isWaiting = nowNanos < paidUntilNanos;
    if (wasWaiting && !isWaiting) {
      resumedAtNanos = nowNanos;
      lateNanos = Math.min(MAX_LATE_NANOS, nowNanos - paidUntilNanos);
      // What it now makes up for was held back by the rate too, however late this turn is.
      if (!isFree(paidPriority)) pacedUntilNanos = Math.max(pacedUntilNanos, nowNanos + 1);
    }
    if (!isWaiting) return true;
    if (!isFree(paidPriority)) pacedUntilNanos = paidUntilNanos + BURST_NANOS;
    return false;
  }

  /** The longest message that the open datagram, or else the next, would hold whole. */
  int room(int atLeastBytes) {
    int left = open.position() == 0 ? 0 : open.remaining() - Frames.HEAD_BYTES;
    return left >= atLeastBytes ? left : capacity() - Header.BYTES - Frames.HEAD_BYTES;
  }

  void write(Wan.User user, Priority priority, byte[] message, long nowNanos) {
    int offset = 0;
    do {
      int left = message.length - offset;
      if (open.position() > 0 && open.remaining() < Frames.HEAD_BYTES + left) seal(nowNanos);
      openIfNeeded();
      if (priority.compareTo(openPriority) > 0) openPriority = priority;
      offset += Frames.write(open, user, message, offset);
    } while (offset < message.length);
    if (open.remaining() <= Frames.HEAD_BYTES) seal(nowNanos);
  }

  /** Makes sure that the next flush sends a header, if nothing else. */
  void openIfNeeded() {
    if (open.position() > 0) return;
    if (open.capacity() != capacity()) open = ByteBuffer.allocate(capacity());
    open.position(Header.BYTES);
  }

  /** Sends the open datagram, and returns when to call again. */
  long flush(long nowNanos) {
    // Where room is short, control messages wait a little to share a datagram.
    long waitNanos =
        grant.isThin() ? Gauge.WINDOW_NANOS : nowNanos < pacedUntilNanos ? BURST_NANOS : 0;
    boolean gathers = openPriority == Priority.CONTROL && nowNanos < sentAtNanos + waitNanos;
    if (open.position() > 0 && gathers) return sentAtNanos + waitNanos;
    if (open.position() > 0) seal(nowNanos);
    if (parity.count() > 0 && nowNanos >= groupEndsNanos) closeGroup(nowNanos);
    return parity.count() > 0 ? groupEndsNanos : Long.MAX_VALUE;
  }

  private int capacity() {
    return datagrams.maxBytes(peer) - Parity.OVERHEAD_BYTES;
  }

  /** A link with little room gets no parity, which would only take the place of data. */
  private void seal(long nowNanos) {
    byte[] datagram = Arrays.copyOf(open.array(), open.position());
    var priority = openPriority;
    open.clear();
    openPriority = Priority.CONTROL;
    int place = parity.count();
    if (place == 0) groupEndsNanos = nowNanos + GROUP_NANOS;
    boolean hasRoom = !grant.isFull(2 * demand) && nowNanos >= pacedUntilNanos;
    if (place > 0 || (priority != Priority.CONTROL && hasRoom)) {
      parityBudgetBytes =
          Math.min(MAX_BURST_BYTES, parityBudgetBytes + datagram.length / DATA_PER_PARITY);
      parity.add(datagram, Header.BYTES, datagram.length - Header.BYTES);
    }
    send(Kind.MESSAGES, place, priority, datagram, nowNanos);
    // A link that is limited loses datagrams by design, each time its rate is raised too far.
    boolean lossy = grant.lossy() && !grant.limited();
    if (parity.count() >= (lossy ? LOSSY_GROUP : CLEAN_GROUP)) closeGroup(nowNanos);
  }

  private void closeGroup(long nowNanos) {
    int place = parity.count();
    boolean isLarge = place >= CLEAN_GROUP;
    var kind = Kind.FIRST_PARITY;
    for (byte[] block : parity.finish()) {
      // Most groups lose one datagram at most, so later groups' first blocks come before a second.
      long neededBytes = block.length * (kind == Kind.FIRST_PARITY ? 1L : DATA_PER_PARITY);
      boolean isFree = isLarge && kind == Kind.SECOND_PARITY;
      if (!grant.lossy() && !isFree && neededBytes > parityBudgetBytes) break;
      if (!isFree) parityBudgetBytes = Math.max(0, parityBudgetBytes - block.length);
      byte[] datagram = new byte[Header.BYTES + block.length];
      System.arraycopy(block, 0, datagram, Header.BYTES, block.length);
      send(kind, place++, paidPriority, datagram, nowNanos);
      kind = Kind.SECOND_PARITY;
    }
  }

  private void pay(int bytes, Priority priority, long nowNanos) {
    long rate =
        isFree(priority)
            ? Math.max(FRESH_RATE, grant.rate())
            : grant.backlogRate(demand, roundTripNanos);
    if (nowNanos < heldBackUntilNanos && priority == Priority.BACKLOG) {
      rate =
          grant.limited()
              ? rate * 3 / 4
              : Math.min(rate, Math.max(demand / 2, RateControl.START_RATE / 10));
    }
    if (priority == Priority.BACKLOG) rate = Math.min(rate, comeback.ceiling(demand, nowNanos));
    if (nowNanos < freedUntilNanos) rate = Math.max(freedRate, RateControl.START_RATE / 4);
    long burstNanos = Math.min(BURST_NANOS, nanosFor(MAX_BURST_BYTES, rate));
    if (nowNanos == resumedAtNanos) burstNanos = Math.max(burstNanos, lateNanos);
    paidPriority = priority;
    paidUntilNanos = Math.max(paidUntilNanos, nowNanos - burstNanos) + nanosFor(bytes, rate);
  }

  private Pace pace(long nowNanos) {
    if (nowNanos >= pacedUntilNanos) return Pace.FREE;
    return nowNanos < heldBackUntilNanos ? Pace.YIELDING : Pace.GRANTED_RATE;
  }

  private boolean isFree(Priority priority) {
    return priority == Priority.FRESH && !grant.limited();
  }

  private static long nanosFor(long bytes, long rate) {
    return bytes * 1_000_000_000 / rate;
  }

  private void send(Kind kind, int place, Priority priority, byte[] datagram, long nowNanos) {
    boolean isData = priority != Priority.CONTROL;
    if (isData) pay(datagram.length, priority, nowNanos);
    headers.next(kind, place, isData, pace(nowNanos), nowNanos).write(ByteBuffer.wrap(datagram));
    recent.add(datagram.length, nowNanos);
    sentAtNanos = nowNanos;
    datagrams.sendTimed(peer, datagram, Header.SENT_AT_OFFSET);
  }
}
