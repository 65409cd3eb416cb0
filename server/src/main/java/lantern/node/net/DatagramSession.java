package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Pipe;
import lantern.node.net.Handover.Carrier;
import lantern.node.net.Signal.Udp;
import org.jspecify.annotations.Nullable;

/**
 * Datagrams to and from one replica. They go as sealed UDP packets. A TCP connection beside them
 * brings the keys, finds out what UDP carries, and takes the datagrams where UDP will not do. Keys
 * outlive that connection, so UDP flows the moment a cut heals.
 */
final class DatagramSession {
  static final long TICK_NANOS = MILLISECONDS.toNanos(200);

  // A replica has many sessions, so each reports seldom unless something has changed.
  private static final int BUSY_TICKS_PER_REPORT = 5;
  private static final long QUIET_REPORT_NANOS = SECONDS.toNanos(15);

  /** So many reports follow a change at once, sending or not, to learn what the path carries. */
  private static final int PROMPT_REPORTS = 5;

  private static final int TCP_QUEUE_MAX_BYTES = 512 << 10;
  private static final int TCP_UNSENT_BYTES = 32 << 10;

  /** Full buffers are reported for this long, since the link then backs off and tries again. */
  private static final long HELD_NANOS = SECONDS.toNanos(15);

  private final ReplicaId peer;
  private final Sessions.Edge edge;
  private final Inbound inbound;
  private final Pipes pipes;
  private final PathMtu mtu;
  private final CarrierTrial trial;
  private final Handover handover;
  private @Nullable Sealer sealer;

  /** The connection that took the last datagram, unless UDP did. */
  private @Nullable Pipe carrying;

  private boolean isUdpBlocked;
  private long tcpDrainedAtNanos;
  private long heldUntilNanos;
  private long reportedAtNanos;
  private boolean sentThisTick;
  private int busyTicks;
  private int promptReportsLeft;

  DatagramSession(
      ReplicaId self,
      ReplicaId peer,
      Sessions.Edge edge,
      Inbound inbound,
      Policing policing,
      long nowNanos) {
    this.peer = peer;
    this.edge = edge;
    this.inbound = inbound;
    this.pipes = new Pipes(() -> edge.dial(peer), self.compareTo(peer) < 0, nowNanos);
    this.mtu = new PathMtu(edge::neverFragments, nowNanos);
    this.trial = new CarrierTrial(policing, nowNanos);
    this.handover = new Handover(datagram -> edge.deliver(peer, datagram), nowNanos);
    this.heldUntilNanos = nowNanos;
    this.reportedAtNanos = nowNanos;
  }

  int maxBytes() {
    return mtu.maxBytes();
  }

  void fallsBehind(boolean queues) {
    if (tcpCause() == null) trial.fallsBehind(queues);
  }

  /** Why datagrams go over TCP, if they do. */
  Optional<TcpCause> onTcp(long nowNanos) {
    return Optional.ofNullable(tcpCause()).filter(_ -> pipes.working(nowNanos) != null);
  }

  /** Whether socket buffers have lately capped the datagrams that go over TCP. */
  boolean isHeldByBuffers(long nowNanos) {
    return nowNanos - heldUntilNanos < 0;
  }

  private @Nullable TcpCause tcpCause() {
    if (isUdpBlocked) return TcpCause.BLOCKED;
    if (mtu.isBelowBase()) return TcpCause.SMALL_PACKETS;
    return trial.prefersTcp() ? TcpCause.POLICED : null;
  }

  void send(byte[] datagram, long nowNanos) {
    sentThisTick = true;
    boolean needsTcp = sealer == null || tcpCause() != null;
    // A peer that needs TCP may be unable to call, as when this region can only call out.
    pipes.tick(needsTcp || handover.isOnTcp(), nowNanos);
    var pipe = needsTcp ? pipes.working(nowNanos) : null;
    // When a cut heals, the kernel would first deliver all that it has kept, however old.
    if (pipe == null && tcpCause() != null) pipes.closeAll();
    if (pipe != null) {
      carry(new Signal.Carried(datagram), pipe, nowNanos);
    } else if (sealer != null) {
      if (carrying != null) new Signal.EndOfCarried().sendOn(carrying);
      if (!needsTcp) mtu.sent(sealer.nextNumber(), datagram.length, nowNanos);
      edge.sendPacket(peer, sealer.seal(datagram));
      trial.sentByUdp(datagram.length);
    }
    carrying = pipe;
    if (trial.isRunning() && sealer != null) pad(datagram.length, sealer, nowNanos);
  }

  /** Loads the carrier that is being tried, in step with the datagrams on the other. */
  private void pad(int bytes, Sealer sealer, long nowNanos) {
    if (tcpCause() == TcpCause.POLICED && carrying != null && bytes > PathMtu.ESCORT_BYTES) {
      mtu.sent(sealer.nextNumber(), bytes, nowNanos);
      edge.sendPacket(peer, sealer.probe(bytes));
    } else if (tcpCause() == null && pipes.working(nowNanos) instanceof Pipe pipe) {
      for (int i = 0; i < CarrierTrial.TCP_PADDING_PER_DATAGRAM; i++) {
        if (carry(new Signal.Padding(bytes), pipe, nowNanos)) trial.padded(pipe);
      }
    }
  }

  /** Drops as a router would, so that a backlog stays with the cores, which can reroute it. */
  private boolean carry(Signal frame, Pipe pipe, long nowNanos) {
    if (sealer != null) pipe.tolerateLoss();
    if (pipe.queuedBytes() == 0) tcpDrainedAtNanos = nowNanos;
    boolean hasRoom =
        nowNanos - tcpDrainedAtNanos < TICK_NANOS && pipe.queuedBytes() < TCP_QUEUE_MAX_BYTES;
    if (hasRoom) frame.sendOn(pipe);
    return hasRoom;
  }

  void receiveByUdp(byte[] datagram, long nowNanos) {
    handover.receive(Carrier.UDP, datagram, nowNanos);
  }

  void opened(Pipe pipe, long nowNanos) {
    pipes.opened(pipe, nowNanos);
    pipe.limitUnsent(TCP_UNSENT_BYTES);
    inbound.giveKey(pipe, false, nowNanos);
  }

  void receive(Pipe pipe, Signal signal, long nowNanos) {
    switch (signal) {
      case Signal.Carried(var datagram) -> {
        inbound.countTcp(datagram.length);
        handover.receive(Carrier.TCP, datagram, nowNanos);
      }
      case Signal.EndOfCarried _ -> handover.endOfTcp(nowNanos);
      case Signal.Padding(int bytes) -> inbound.countTcp(bytes);
      case Signal.Key(long id, var secret, boolean isRenewal) -> {
        sealer = new Sealer(new DatagramKey(id, secret), nowNanos + Inbound.KEY_LIFE_NANOS);
        mtu.renumber();
        if (!isRenewal) promptReportsLeft = PROMPT_REPORTS;
      }
      case Signal.Report report -> inbound.answer(report, pipe, nowNanos);
      case Signal.Silence _ -> {
        promptReportsLeft = PROMPT_REPORTS;
        if (sealer != null && !mtu.isSearching()) report(sealer, nowNanos);
      }
      case Signal.Receipt receipt -> {
        pipes.answered(pipe, nowNanos - receipt.report().sentAtNanos());
        if (sealer != null && sealer.key.id() == receipt.report().keyId())
          learn(receipt, sealer, nowNanos);
      }
    }
  }

  private void learn(Signal.Receipt receipt, Sealer sealer, long nowNanos) {
    var causeBefore = tcpCause();
    if (receipt.udp() == Udp.IN_DOUBT) promptReportsLeft = Math.max(1, promptReportsLeft);
    else isUdpBlocked = receipt.udp() == Udp.BLOCKED;
    // The peer may have moved, and called before its name did.
    if (isUdpBlocked) edge.lookUp(peer);
    trial.learn(receipt, nowNanos);
    mtu.learn(receipt, trial.hasLatelyQueued(nowNanos), sealer.nextNumber(), nowNanos);
    if (tcpCause() != causeBefore) promptReportsLeft = PROMPT_REPORTS;
  }

  void tick(long nowNanos) {
    if (inbound.tick(nowNanos) && pipes.working(nowNanos) instanceof Pipe pipe) {
      new Signal.Silence().sendOn(pipe);
      promptReportsLeft = PROMPT_REPORTS;
    }
    handover.advance(nowNanos);
    trial.tick(nowNanos);
    if (sentThisTick) busyTicks++;
    if (sentThisTick && carrying != null && carrying.isHeldByBuffers())
      heldUntilNanos = nowNanos + HELD_NANOS;
    boolean isDue =
        promptReportsLeft > 0
            || mtu.isSearching()
            || trial.isWatching(nowNanos)
            || busyTicks >= BUSY_TICKS_PER_REPORT
            || (sentThisTick && nowNanos - reportedAtNanos > QUIET_REPORT_NANOS);
    sentThisTick = false;
    if (sealer != null && nowNanos - sealer.expiresAtNanos >= 0) {
      sealer = null;
      pipes.closeAll();
    }
    if (sealer == null) return;
    if (isDue) report(sealer, nowNanos);
    sealer.endTick();
    mtu.endTick();
  }

  /** In doubt, an empty probe tells a path that drops large packets from one that drops all. */
  private void report(Sealer sealer, long nowNanos) {
    boolean isRoutine = promptReportsLeft == 0 && !mtu.isSearching() && !isUdpBlocked;
    if (!isRoutine || !sealer.hasSentThisTick()) edge.sendPacket(peer, sealer.probe(0));
    var expected =
        mtu.probe(promptReportsLeft > 0, bytes -> edge.sendPacket(peer, sealer.probe(bytes)));
    pipes.ask(sealer.report(expected, nowNanos), nowNanos);
    promptReportsLeft = Math.max(0, promptReportsLeft - 1);
    reportedAtNanos = nowNanos;
    busyTicks = 0;
  }
}
