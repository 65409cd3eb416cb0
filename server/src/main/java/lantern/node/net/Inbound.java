package lantern.node.net;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Pipe;
import org.jspecify.annotations.Nullable;

/** The receiving half of a session: gives the peer its keys, and answers its reports. */
final class Inbound {
  /** A key is renewed at half this age. So a peer that can no longer connect is soon shut out. */
  static final long KEY_LIFE_NANOS = MINUTES.toNanos(10);

  /** Each connection brings a key, and the peer uses the last that reached it. */
  private static final int KEYS_MAX = 4;

  /** The end of a shorter flow is not worth a report. */
  private static final int FLOW_TICKS = 5;

  private final ReplicaId peer;
  private final Map<Long, Opener> openersById;
  private final RandomGenerator random;

  /** Oldest first. */
  private final List<Opener> openers = new ArrayList<>();

  private int flowingTicks;
  private long tcpBytes;

  /**
   * @param openersById shared by all sessions
   */
  Inbound(ReplicaId peer, Map<Long, Opener> openersById, RandomGenerator random) {
    this.peer = peer;
    this.openersById = openersById;
    this.random = random;
  }

  void giveKey(Pipe pipe, boolean isRenewal, long nowNanos) {
    if (openers.size() == KEYS_MAX) {
      var inUse = Collections.max(openers, Comparator.comparingLong(Opener::heardAtNanos));
      retire(openers.get(openers.getFirst().equals(inUse) ? 1 : 0)::equals);
    }
    var key = DatagramKey.generate(random);
    while (openersById.containsKey(key.id())) key = DatagramKey.generate(random);
    var opener = new Opener(peer, key, nowNanos);
    openers.add(opener);
    openersById.put(opener.key.id(), opener);
    new Signal.Key(opener.key.id(), opener.key.secret(), isRenewal).sendOn(pipe);
  }

  void countTcp(int bytes) {
    tcpBytes += bytes;
  }

  void answer(Signal.Report report, Pipe pipe, long nowNanos) {
    var opener = opener(report.keyId());
    // The peer's key may be from before a restart, while the one given since is still on its way.
    boolean mayGive = openers.isEmpty() || isSettled(openers.getLast(), nowNanos);
    if (opener == null) {
      if (mayGive) giveKey(pipe, false, nowNanos);
      new Signal.Receipt(report, Signal.Udp.IN_DOUBT, -1, 0, nowNanos, 0, tcpBytes).sendOn(pipe);
      return;
    }
    if (isSettled(opener, nowNanos)) retire(older -> older.givenAtNanos - opener.givenAtNanos < 0);
    if (mayGive && nowNanos - opener.givenAtNanos > KEY_LIFE_NANOS / 2) {
      giveKey(pipe, true, nowNanos);
    }
    opener.receipt(report, tcpBytes, nowNanos).sendOn(pipe);
  }

  /** Says whether a flow has just stopped. Only the sender's reports can tell why. */
  boolean tick(long nowNanos) {
    retire(opener -> nowNanos - opener.givenAtNanos > KEY_LIFE_NANOS);
    boolean flows = false;
    for (var opener : openers) flows |= opener.endTick();
    boolean hasStopped = !flows && flowingTicks >= FLOW_TICKS;
    flowingTicks = flows ? Math.min(FLOW_TICKS, flowingTicks + 1) : 0;
    return hasStopped;
  }

  private @Nullable Opener opener(long keyId) {
    return openersById.get(keyId) instanceof Opener opener && opener.peer.equals(peer)
        ? opener
        : null;
  }

  /** It has had the time to reach the peer, and packets under earlier keys to arrive. */
  private static boolean isSettled(Opener opener, long nowNanos) {
    return nowNanos - opener.givenAtNanos > Pipes.ANSWER_NANOS;
  }

  private void retire(Predicate<Opener> which) {
    openers.removeIf(opener -> which.test(opener) && openersById.remove(opener.key.id(), opener));
  }
}
