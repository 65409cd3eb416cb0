package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.replication.wan.RateGrant.Queue;
import org.jspecify.annotations.Nullable;

/** Measures what arrives on a link, one short window at a time. */
final class Gauge {
  /**
   * @param bytes of data alone
   * @param lost by the link
   * @param stray others that went missing: those that parity rebuilt, and the hosts' share
   * @param queueNanos the least that any datagram queued, so that only a standing queue shows
   * @param paced the granted rate held the sender back for most of the window
   * @param yielded for some of it the sender chose to send less than it might
   * @param slackNanos how late the sender has said that its datagrams may be with nothing wrong
   */
  record Window(
      long nanos,
      long bytes,
      long sent,
      long lost,
      long stray,
      long queueNanos,
      boolean paced,
      boolean yielded,
      long demand,
      long slackNanos) {
    long rate() {
      return (long) (bytes * 1e9 / (double) nanos);
    }

    /** Whether it carried a feed, with no backlog behind it. */
    boolean keptUp() {
      return !paced && demand > 0 && 2 * rate() > demand;
    }

    /** Whether more than this share was lost, beyond what chance explains in a small sample. */
    boolean lostOver(double share) {
      return lost > 3 + share * sent;
    }
  }

  static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** A thin flow gets longer windows, to hold this many datagrams. */
  private static final int MIN_DATAGRAMS = 12;

  /** A delay that has lasted for one or two of these is the path's own, and no queue. */
  private static final long BASE_NANOS = SECONDS.toNanos(5);

  /** So many datagrams that go missing behind a long queue are no stray loss. */
  private static final int OVERFLOW_DATAGRAMS = 3;

  /** A deep buffer drops nothing, but this much of it delays as a drop would. */
  private static final long OVERFLOW_NANOS = 6 * RateControl.QUEUE_NANOS;

  private static final long STEP_NANOS = 4 * RateControl.QUEUE_NANOS;

  /** Hosts that stall for this long may also drop {@link #MAX_HOST_LOSS} of their datagrams. */
  private static final double LOSSY_SLACK_NANOS = 200e6;

  private static final double MAX_HOST_LOSS = 0.25;

  private long slackNanos;
  private long startNanos;
  private long heardAtNanos;
  private long countedFrom;
  private long highestNumber;
  private long bytes;
  private int received;
  private int paced;
  private boolean yielded;
  private long lost;
  private long rebuilt;

  /** A gap is given up a moment after it shows, so some losses are of the last window's numbers. */
  private long windowFrom;

  private long lostEarlier;

  /** How many more of the last window's datagrams the hosts may have dropped. */
  private long hostsSpare;

  private long leastDelayNanos = Long.MAX_VALUE;

  private Queue queue = Queue.SHORT;
  private long missedInQueue;
  private boolean isOverflowing;
  private long longerSinceNanos = Long.MAX_VALUE;
  private long extraDelayNanos;
  private long lastExtraNanos;
  private long lastSentAtNanos;

  /** The part of the queue that came all at once, and has stayed. */
  private long stepNanos;

  private long doubtfulLeapNanos;
  private long leapEndsNanos = Long.MIN_VALUE;
  private long unprovenNanos;

  /** The last datagram's rise, if only the bound on its time in the socket kept it from a leap. */
  private long partLeapNanos;

  private long baseSinceNanos;
  private long baseNanos;
  private long olderBaseNanos;

  Gauge(long firstNumber, long nowNanos) {
    this.startNanos = nowNanos;
    this.heardAtNanos = nowNanos;
    this.baseSinceNanos = nowNanos;
    this.countedFrom = firstNumber;
    this.highestNumber = firstNumber;
  }

  /** How much longer datagrams now take than the quickest ever did. */
  long extraDelayNanos() {
    return extraDelayNanos;
  }

  /** The part of that which has lasted for seconds. */
  long lastingDelayNanos() {
    return Math.min(baseNanos, olderBaseNanos);
  }

  /**
   * A host that is short of processors also holds and drops datagrams below its socket, in its
   * kernel or in a tunnel. Sending less would not help. So while either end stalls, as much delay
   * as the two have asked for as slack, and some loss, are not put down to the link.
   */
  void allowFor(long slackNanos) {
    this.slackNanos = slackNanos;
  }

  /** The next datagram took this much longer than its delay says, on the link or in the socket. */
  void setUnprovenDelay(long nanos) {
    unprovenNanos = nanos;
  }

  /** Whether the two ends stall for so long that heavy loss would be put down to them. */
  boolean hostsMayDropMany() {
    return slackNanos >= LOSSY_SLACK_NANOS / 4;
  }

  /** The part of a datagram's extra delay that is a queue on the link. */
  long queueIn(long extraNanos) {
    return Math.max(0, extraNanos - lastingDelayNanos() - slackNanos);
  }

  /** The part of that which grew bit by bit. Only this can show that anything is full. */
  private long grownQueueIn(long extraNanos) {
    return Math.max(0, queueIn(extraNanos) - stepNanos - doubtfulLeapNanos);
  }

  Queue queue() {
    return queue;
  }

  boolean isOverflowing() {
    return isOverflowing;
  }

  /**
   * Gives the window that this datagram ends, if any.
   *
   * @param delayNanos how much longer it took than the quickest
   */
  @Nullable Window add(Header header, long number, int sizeBytes, long delayNanos, long nowNanos) {
    // What a cut swallowed says nothing about the link's capacity.
    boolean wasCut =
        nowNanos - heardAtNanos > WINDOW_NANOS / 2
            && number - highestNumber > 3
            && delayNanos - lastingDelayNanos() < WINDOW_NANOS / 10;
    heardAtNanos = nowNanos;
    // One that was only overtaken takes back its own gap.
    long missed = number > highestNumber ? number - highestNumber - 1 : -1;
    highestNumber = Math.max(highestNumber, number);
    if (wasCut) {
      countedFrom = number;
      restart(nowNanos);
      return null;
    }
    long extraNanos = Math.max(0, delayNanos); // Less only after a clock has jumped.
    noteStep(extraNanos, header.sentAtNanos());
    noteQueue(grownQueueIn(extraNanos), nowNanos);
    missedInQueue = queue == Queue.NEARLY_FULL ? missedInQueue + missed : 0;
    isOverflowing =
        missedInQueue >= OVERFLOW_DATAGRAMS
            || (queue == Queue.NEARLY_FULL && grownQueueIn(extraNanos) > OVERFLOW_NANOS);
    received++;
    if (header.isData()) bytes += sizeBytes;
    if (header.pace() != Header.Pace.FREE) paced++;
    yielded |= header.pace() == Header.Pace.YIELDING;
    leastDelayNanos = Math.min(leastDelayNanos, extraNanos);
    extraDelayNanos = Math.min(extraDelayNanos, extraNanos);
    long nanos = nowNanos - startNanos;
    if (nanos < (received < MIN_DATAGRAMS ? 5 * WINDOW_NANOS : WINDOW_NANOS)) return null;

    noteDelay(leastDelayNanos, nowNanos);
    double hostsShare = MAX_HOST_LOSS * Math.min(1, slackNanos / LOSSY_SLACK_NANOS);
    long hostsMost = (long) (hostsShare * (double) (received + lost));
    long hostsLost = Math.min(lost, hostsMost + Math.min(lostEarlier, hostsSpare));
    hostsSpare = Math.max(0, hostsMost - hostsLost);
    var window =
        new Window(
            nanos,
            bytes,
            received + lost,
            lost - hostsLost,
            rebuilt + hostsLost,
            grownQueueIn(extraDelayNanos),
            2 * paced > received,
            yielded,
            header.demand(),
            header.slackNanos());
    restart(nowNanos);
    return window;
  }

  void lost(long from, long until) {
    lost += Math.max(0, until - Math.max(from, countedFrom));
    lostEarlier += Math.max(0, Math.min(until, windowFrom) - Math.max(from, countedFrom));
  }

  void rebuilt() {
    rebuilt++;
  }

  /**
   * A flow fills a queue bit by bit. A delay that leaps between two of its datagrams is a longer
   * route or another's burst, and sending less would not shorten it. If the two were sent far
   * apart, a queue may have grown between them, so the leap counts once the next shows no growth.
   */
  private void noteStep(long extraNanos, long sentAtNanos) {
    long leapNanos = extraNanos - lastExtraNanos;
    boolean isLevel = leapNanos < RateControl.QUEUE_NANOS;
    if (isLevel) stepNanos += doubtfulLeapNanos;
    // The time in this host's socket is only bounded, so the last of a leap shows a moment later.
    if (isLevel && sentAtNanos < leapEndsNanos) stepNanos += Math.max(0, leapNanos);
    doubtfulLeapNanos = 0;
    if (leapNanos > STEP_NANOS) {
      leapEndsNanos = sentAtNanos + WINDOW_NANOS;
      if (leapNanos / 4 > sentAtNanos - lastSentAtNanos) stepNanos += leapNanos;
      else doubtfulLeapNanos = leapNanos;
    } else if (partLeapNanos + leapNanos > STEP_NANOS) {
      leapEndsNanos = sentAtNanos + WINDOW_NANOS;
      doubtfulLeapNanos = partLeapNanos + leapNanos;
    }
    boolean mayBeLeap = !isLevel && leapNanos + unprovenNanos > STEP_NANOS;
    partLeapNanos = mayBeLeap && sentAtNanos >= leapEndsNanos ? leapNanos : 0;
    stepNanos = Math.min(stepNanos, Math.max(0, extraNanos - lastingDelayNanos()));
    lastExtraNanos = extraNanos;
    lastSentAtNanos = sentAtNanos;
  }

  /** A longer queue must last, since what waited out a pause of this process looks queued too. */
  private void noteQueue(long queueNanos, long nowNanos) {
    long marginNanos = RateControl.QUEUE_NANOS / 2;
    var seen = lengthOf(queueNanos);
    boolean isLonger = seen.compareTo(queue) > 0;
    longerSinceNanos = isLonger ? Math.min(longerSinceNanos, nowNanos) : Long.MAX_VALUE;
    boolean isShorter = lengthOf(queueNanos + marginNanos).compareTo(queue) < 0;
    if (isShorter || nowNanos - marginNanos > longerSinceNanos) queue = seen;
  }

  private static Queue lengthOf(long queueNanos) {
    if (queueNanos > 5 * RateControl.QUEUE_NANOS / 4) return Queue.NEARLY_FULL;
    return queueNanos > RateControl.QUEUE_NANOS ? Queue.LONG : Queue.SHORT;
  }

  private void noteDelay(long delayNanos, long nowNanos) {
    extraDelayNanos = delayNanos;
    if (nowNanos - baseSinceNanos > BASE_NANOS) {
      baseSinceNanos = nowNanos;
      olderBaseNanos = baseNanos;
      baseNanos = delayNanos;
    }
    baseNanos = Math.min(baseNanos, delayNanos);
  }

  private void restart(long nowNanos) {
    startNanos = nowNanos;
    windowFrom = highestNumber + 1;
    lost = 0;
    lostEarlier = 0;
    rebuilt = 0;
    bytes = 0;
    received = 0;
    paced = 0;
    yielded = false;
    leastDelayNanos = Long.MAX_VALUE;
  }
}
