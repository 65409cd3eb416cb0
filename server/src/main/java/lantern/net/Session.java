package lantern.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private static final long IDLE_NANOS = SECONDS.toNanos(30);
  private static final int PROBE_FULL_EVERY_TICKS = 5;
  private static final int PROBE_JUMBO_EVERY_TICKS = 100;

  /** Each connection brings a key, and the peer uses the last that reached it. */
  private static final int KEYS_MAX = 4;

  private static final int TCP_QUEUE_MAX_BYTES = 4 << 20;
  private static final int TCP_UNSENT_BYTES = 32 << 10;
  private static final byte[] NOTHING = {};

  private record Verdict(Pipe pipe, Carriage carriage) {}

  private final ReplicaId peer;
  private final Sessions.Edge edge;
  private final Map<Long, Opener> openersById;
  private final RandomGenerator random;
  private final Pipes pipes;
  private final List<Opener> openers = new ArrayList<>();
  private @Nullable Sealer sealer;
  private Carriage carriage = Carriage.UDP;
  private @Nullable Verdict told;
  private long keyGivenAtNanos;

  /** Since the last new key or carriage, after which larger sizes are tried at once. */
  private long ticks;

  private long idleAtNanos;
  private long tcpDrainedAtNanos;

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
    this.pipes = new Pipes(() -> edge.dial(peer), self.compareTo(peer) < 0);
    this.idleAtNanos = nowNanos;
  }

  int maxBytes() {
    return carriage.maxBytes;
  }

  boolean isOnTcp(long nowNanos) {
    return carriage == Carriage.TCP && pipes.working(nowNanos) != null;
  }

  void send(byte[] datagram, long nowNanos) {
    if (!isInUse(nowNanos)) pipes.tend(nowNanos);
    idleAtNanos = nowNanos + IDLE_NANOS;
    var pipe = sealer == null || carriage == Carriage.TCP ? pipes.working(nowNanos) : null;
    if (pipe != null) carry(pipe, datagram, nowNanos);
    else if (sealer != null) edge.sendPacket(peer, sealer.seal(datagram));
  }

  /** Drops as a router would, so that a backlog stays with the cores, which can reroute it. */
  private void carry(Pipe pipe, byte[] datagram, long nowNanos) {
    if (pipe.queuedBytes() == 0) tcpDrainedAtNanos = nowNanos;
    if (nowNanos - tcpDrainedAtNanos < TICK_NANOS && pipe.queuedBytes() < TCP_QUEUE_MAX_BYTES)
      signal(pipe, new Signal.Carried(datagram));
  }

  void opened(Pipe pipe, long nowNanos) {
    pipes.opened(pipe);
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
    signal(pipe, new Signal.Key(opener.key.id(), opener.key.secret()));
    keyGivenAtNanos = nowNanos;
  }

  void receive(Pipe pipe, Signal signal, long nowNanos) {
    pipes.heard(pipe);
    switch (signal) {
      case Signal.Carried(var datagram) -> edge.deliver(peer, datagram);
      case Signal.Key(long id, var secret) -> {
        sealer = new Sealer(new DatagramKey(id, secret));
        ticks = 0;
      }
      case Signal.Sent sent -> answer(pipe, sent, nowNanos);
      case Signal.Use use -> {
        carriage = use.carriage();
        ticks = 0;
      }
      case Signal.Idle _ -> {}
    }
  }

  private void answer(Pipe pipe, Signal.Sent sent, long nowNanos) {
    if (!isInUse(nowNanos)) signal(pipe, new Signal.Idle());
    var opener = openersById.get(sent.keyId());
    if (opener == null || !opener.peer.equals(peer)) {
      // A key from before a restart. The one given since may still be on its way.
      if (nowNanos - keyGivenAtNanos > Pipes.ANSWER_NANOS) giveKey(pipe, nowNanos);
      return;
    }
    opener.judge(sent, nowNanos).ifPresent(found -> tell(new Verdict(pipe, found)));
  }

  private void tell(Verdict verdict) {
    if (!verdict.equals(told)) signal(verdict.pipe, new Signal.Use(verdict.carriage));
    told = verdict;
  }

  void tick(long nowNanos) {
    if (!isInUse(nowNanos)) return;
    var open = pipes.tend(nowNanos);
    if (sealer != null) probe(sealer);
    Signal report = sealer == null ? new Signal.Idle() : sealer.report();
    open.forEach(pipe -> signal(pipe, report));
  }

  private void probe(Sealer sealer) {
    if (carriage == Carriage.TCP) {
      if (ticks % PROBE_FULL_EVERY_TICKS == 0)
        edge.sendPacket(peer, sealer.probe(Carriage.UDP.maxBytes));
    } else if (!sealer.hasSentThisTick()) {
      edge.sendPacket(peer, sealer.probe(0));
    }
    if (carriage == Carriage.UDP && ticks % PROBE_JUMBO_EVERY_TICKS == 0 && edge.neverFragments())
      edge.sendPacket(peer, sealer.probe(Carriage.JUMBO_UDP.maxBytes));
    ticks++;
  }

  private boolean isInUse(long nowNanos) {
    return nowNanos - idleAtNanos < 0;
  }

  private static void signal(Pipe pipe, Signal signal) {
    pipe.send(NOTHING, signal.encode());
  }
}
