package lantern.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import lantern.cluster.ReplicaId;
import lantern.peer.Pipe;
import org.jspecify.annotations.Nullable;

/**
 * Datagrams to and from one replica. They go as sealed UDP packets. A TCP connection beside them
 * brings the keys, finds out whether UDP arrives, and carries the datagrams where it does not. Keys
 * outlive that connection, so UDP flows the moment a cut heals.
 */
final class Session {
  static final long TICK_NANOS = MILLISECONDS.toNanos(200);

  // A replica has many sessions, so each reports seldom unless something has changed.
  private static final int BUSY_TICKS_PER_REPORT = 5;
  private static final long QUIET_REPORT_NANOS = SECONDS.toNanos(15);

  /** So many reports follow a change at once, sending or not, to learn what the path carries. */
  private static final int TRIAL_REPORTS = 5;

  private static final int PROBE_JUMBO_EVERY_REPORTS = 30;

  /** Each connection brings a key, and the peer uses the last that reached it. */
  private static final int KEYS_MAX = 4;

  private static final int TCP_QUEUE_MAX_BYTES = 512 << 10;
  private static final int TCP_UNSENT_BYTES = 32 << 10;

  private final ReplicaId peer;
  private final Sessions.Edge edge;
  private final Map<Long, Opener> openersById;
  private final RandomGenerator random;
  private final Pipes pipes;
  private final List<Opener> openers = new ArrayList<>();
  private @Nullable Sealer sealer;
  private Carriage carriage = Carriage.UDP;
  private long keyGivenAtNanos;
  private long tcpDrainedAtNanos;
  private long reportedAtNanos;
  private boolean sentThisTick;
  private int busyTicks;
  private int flowingTicks;

  /** Since the last new key, new carriage or silence. */
  private long reports = TRIAL_REPORTS;

  /**
   * @param openersById shared by all sessions
   */
  Session(
      ReplicaId self,
      ReplicaId peer,
      Sessions.Edge edge,
      Map<Long, Opener> openersById,
      RandomGenerator random,
      long nowNanos) {
    this.peer = peer;
    this.edge = edge;
    this.openersById = openersById;
    this.random = random;
    this.pipes = new Pipes(() -> edge.dial(peer), self.compareTo(peer) < 0, nowNanos);
    this.reportedAtNanos = nowNanos;
  }

  int maxBytes() {
    return carriage.maxBytes;
  }

  boolean isOnTcp(long nowNanos) {
    return carriage == Carriage.TCP && pipes.working(nowNanos) != null;
  }

  void send(byte[] datagram, long nowNanos) {
    sentThisTick = true;
    boolean needsTcp = sealer == null || carriage == Carriage.TCP;
    pipes.tend(needsTcp, nowNanos);
    var pipe = needsTcp ? pipes.working(nowNanos) : null;
    if (pipe != null) carry(pipe, datagram, nowNanos);
    else if (sealer != null) edge.sendPacket(peer, sealer.seal(datagram));
  }

  /** Drops as a router would, so that a backlog stays with the cores, which can reroute it. */
  private void carry(Pipe pipe, byte[] datagram, long nowNanos) {
    if (carriage == Carriage.TCP) pipe.tolerateLoss();
    if (pipe.queuedBytes() == 0) tcpDrainedAtNanos = nowNanos;
    if (nowNanos - tcpDrainedAtNanos < TICK_NANOS && pipe.queuedBytes() < TCP_QUEUE_MAX_BYTES)
      new Signal.Carried(datagram).sendOn(pipe);
  }

  void opened(Pipe pipe, long nowNanos) {
    pipes.opened(pipe, nowNanos);
    pipe.limitUnsent(TCP_UNSENT_BYTES);
    giveKey(pipe, nowNanos);
  }

  private void giveKey(Pipe pipe, long nowNanos) {
    if (openers.size() == KEYS_MAX) {
      var inUse = Collections.max(openers, Comparator.comparingLong(Opener::heardAtNanos));
      openersById.remove(openers.remove(openers.getFirst().equals(inUse) ? 1 : 0).key.id());
    }
    var opener = new Opener(peer, DatagramKey.generate(random));
    openers.add(opener);
    openersById.put(opener.key.id(), opener);
    new Signal.Key(opener.key.id(), opener.key.secret()).sendOn(pipe);
    keyGivenAtNanos = nowNanos;
  }

  void receive(Pipe pipe, Signal signal, long nowNanos) {
    switch (signal) {
      case Signal.Carried(var datagram) -> edge.deliver(peer, datagram);
      case Signal.Key(long id, var secret) -> {
        sealer = new Sealer(new DatagramKey(id, secret));
        reports = 0;
      }
      case Signal.Report report ->
          new Signal.Verdict(report.sentAtNanos(), judge(pipe, report, nowNanos)).sendOn(pipe);
      case Signal.Silence _ -> {
        reports = 0;
        if (sealer != null) report(sealer, nowNanos);
      }
      case Signal.Verdict verdict -> {
        pipes.answered(pipe, nowNanos - verdict.sentAtNanos());
        var found = verdict.carriage().orElse(carriage);
        if (found != carriage) reports = 0;
        if (verdict.carriage().isEmpty()) busyTicks = BUSY_TICKS_PER_REPORT;
        carriage = found;
      }
    }
  }

  private Optional<Carriage> judge(Pipe pipe, Signal.Report report, long nowNanos) {
    var opener = openersById.get(report.keyId());
    if (opener != null && opener.peer.equals(peer)) return opener.judge(report, nowNanos);
    // A key from before a restart. The one given since may still be on its way.
    if (nowNanos - keyGivenAtNanos > Pipes.ANSWER_NANOS) giveKey(pipe, nowNanos);
    return Optional.empty();
  }

  void tick(long nowNanos) {
    noticeSilence(nowNanos);
    if (sentThisTick) busyTicks++;
    boolean isDue =
        reports < TRIAL_REPORTS
            || busyTicks >= BUSY_TICKS_PER_REPORT
            || (sentThisTick && nowNanos - reportedAtNanos > QUIET_REPORT_NANOS);
    sentThisTick = false;
    if (sealer == null) return;
    if (isDue) report(sealer, nowNanos);
    sealer.endTick();
  }

  /** A flow that stops may have been blocked, and only the sender's reports can tell. */
  private void noticeSilence(long nowNanos) {
    if (openers.stream().anyMatch(opener -> opener.isFlowing(nowNanos))) {
      flowingTicks++;
      return;
    }
    if (flowingTicks >= BUSY_TICKS_PER_REPORT && pipes.working(nowNanos) instanceof Pipe pipe) {
      new Signal.Silence().sendOn(pipe);
      reports = 0;
    }
    flowingTicks = 0;
  }

  private void report(Sealer sealer, long nowNanos) {
    if (carriage == Carriage.TCP) edge.sendPacket(peer, sealer.probe(Carriage.UDP.maxBytes));
    else if (!sealer.hasSentThisTick()) edge.sendPacket(peer, sealer.probe(0));
    if (carriage == Carriage.UDP
        && reports % PROBE_JUMBO_EVERY_REPORTS == 0
        && edge.neverFragments()) edge.sendPacket(peer, sealer.probe(Carriage.JUMBO_UDP.maxBytes));
    pipes.ask(sealer.report(nowNanos), nowNanos);
    reports++;
    reportedAtNanos = nowNanos;
    busyTicks = 0;
  }
}
