package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Pipe;

/** Two replicas' sessions and the network between them, in steps of a simulated millisecond. */
final class Path {
  /** The last byte of each datagram. */
  private static final byte MARK = 77;

  final Host a = new Host("a");
  final Host b = new Host("b");
  int nowMs;
  int oneWayMs;
  boolean cut;

  private final Random random = new Random(1);
  private final TreeMap<Integer, List<Runnable>> due = new TreeMap<>();

  Path(int oneWayMs) {
    this.oneWayMs = oneWayMs;
    a.restart();
    b.restart();
  }

  long nowNanos() {
    return MILLISECONDS.toNanos(nowMs);
  }

  void run(int forMs) {
    for (int end = nowMs + forMs; nowMs < end; nowMs++) {
      var now = due.remove(nowMs);
      if (now != null) now.forEach(Runnable::run);
      a.step();
      b.step();
    }
  }

  private void after(int delayMs, Runnable action) {
    due.computeIfAbsent(nowMs + delayMs, _ -> new ArrayList<>()).add(action);
  }

  /**
   * Sends a datagram that holds the time, every so often, while {@link #datagramBytes} is not 0. It
   * is no larger than the session allows.
   */
  final class Host implements Sessions.Edge {
    final List<End> ends = new ArrayList<>();
    final List<byte[]> packetsSent = new ArrayList<>();

    /** When each datagram that has arrived here was sent. */
    final List<Integer> received = new ArrayList<>();

    /** The longest that any of those took. */
    int longestMs;

    ReplicaId id;
    Sessions sessions;
    int datagramBytes = PathMtu.MAX_BYTES;
    int packetMaxBytes = 1472;
    double packetLoss;
    int everyMs = 10;
    boolean neverFragments = true;

    /** Where it is, and where its name says that it is. */
    int address;

    int namedAddress;

    /** A firewall drops all that it has not asked for: calls, and UDP. */
    boolean onlyCallsOut;

    /** Bytes a millisecond that it may send by UDP, beyond which packets are dropped. */
    int udpRate = Integer.MAX_VALUE;

    /** How long all that it sends by TCP waits in a queue. */
    int tcpQueueMs;

    /** The same for UDP. */
    int udpQueueMs;

    /** Bytes a millisecond that it may send by both together, beyond which packets are dropped. */
    int linkRate = Integer.MAX_VALUE;

    /** How many datagrams have left it by either carrier. On TCP, {@link #MARK} gives them away. */
    int datagramsOnWire;

    int datagramsSent;

    /** It says that it falls behind. */
    boolean isBehind;

    long tcpBytes;
    private long udpCreditBytes;
    private long linkCreditBytes;
    private int knownAddress;
    int dials;
    int frames;

    Host(String name) {
      this.id = new ReplicaId(name);
    }

    Host other() {
      return equals(a) ? b : a;
    }

    /** As a machine does, with no word to the other end. */
    void restart() {
      ends.forEach(end -> end.closed = true);
      sessions = new Sessions(id, this, random);
    }

    boolean isOnTcp() {
      return !sessions.onTcp(nowNanos()).isEmpty();
    }

    /** How long after that time the first datagram was sent from which on none is missing. */
    int wholeAfter(int sinceMs) {
      int firstMs = (nowMs - 2 * oneWayMs - 20) / 10 * 10;
      var arrived = new HashSet<>(received);
      while (firstMs >= sinceMs && arrived.contains(firstMs)) firstMs -= 10;
      return firstMs + 10 - sinceMs;
    }

    int maxBytes() {
      return sessions.maxBytes(other().id);
    }

    Optional<TcpCause> tcpCause() {
      return Optional.ofNullable(sessions.onTcp(nowNanos()).get(other().id));
    }

    private void step() {
      udpCreditBytes = Math.min(udpCreditBytes + udpRate, 100L * udpRate);
      linkCreditBytes = Math.min(linkCreditBytes + linkRate, 100L * linkRate);
      if (isBehind) sessions.fallsBehind(other().id, udpQueueMs > 0);
      if (datagramBytes > 0 && nowMs % everyMs == 0) {
        byte[] datagram =
            ByteBuffer.allocate(Math.min(datagramBytes, maxBytes())).putInt(nowMs).array();
        datagram[datagram.length - 1] = MARK;
        datagramsSent++;
        sessions.send(other().id, datagram, nowNanos());
      }
      if (nowNanos() % DatagramSession.TICK_NANOS == 0) sessions.tick(nowNanos());
    }

    @Override
    public Region regionOf(ReplicaId peer) {
      return new Region(peer.name().substring(0, 1));
    }

    /** A call that meets a cut is never answered, as if TCP's back-off were endless. */
    @Override
    public Pipe dial(ReplicaId peer) {
      dials++;
      var near = new End(this);
      if (cut || other().onlyCallsOut) after(7000, near::close);
      else after(4 * oneWayMs, near::greet);
      return near;
    }

    @Override
    public void lookUp(ReplicaId peer) {
      knownAddress = other().namedAddress;
    }

    @Override
    public void sendPacket(ReplicaId to, byte[] packet) {
      packetsSent.add(packet);
      if (DatagramKey.numberOf(packet) % 2 == 0) datagramsOnWire++;
      if (cut || packet.length > packetMaxBytes || random.nextDouble() < packetLoss) return;
      if (knownAddress != other().address || other().onlyCallsOut) return;
      if (packet.length > udpCreditBytes || !linkTakes(packet.length)) return;
      udpCreditBytes -= packet.length;
      after(oneWayMs + udpQueueMs, () -> other().sessions.receivePacket(packet, nowNanos()));
    }

    private boolean linkTakes(int bytes) {
      if (bytes > linkCreditBytes) return false;
      linkCreditBytes -= bytes;
      return true;
    }

    @Override
    public boolean neverFragments() {
      return neverFragments;
    }

    @Override
    public void deliver(ReplicaId from, byte[] datagram) {
      received.add(ByteBuffer.wrap(Arrays.copyOf(datagram, Integer.BYTES)).getInt());
      longestMs = Math.max(longestMs, nowMs - received.getLast());
    }
  }

  /** One end of a TCP connection. What meets a cut is tried again after a growing back-off. */
  final class End implements Pipe {
    private final Host host;
    private final ArrayDeque<Runnable> stalled = new ArrayDeque<>();
    private End far;
    private long heardAtNanos;
    private long resentSegments;
    private int lastArrivalMs;
    private boolean closed;

    End(Host host) {
      this.host = host;
      host.ends.add(this);
    }

    private void greet() {
      if (closed) return;
      far = new End(host.other());
      far.far = this;
      transmit(() -> far.host.sessions.opened(far, nowNanos()));
      heardAtNanos = nowNanos();
      host.sessions.opened(this, nowNanos());
    }

    @Override
    public ReplicaId peer() {
      return host.other().id;
    }

    @Override
    public void send(byte[] head, byte[] body) {
      host.frames++;
      host.tcpBytes += body.length;
      if (body.length > 1000 && body[body.length - 1] == MARK) host.datagramsOnWire++;
      // A resend is counted, but costs no time.
      if (body.length > 1000
          && (!host.linkTakes(body.length) || random.nextDouble() < host.packetLoss))
        resentSegments++;
      if (!closed) transmit(() -> far.host.sessions.receiveFrame(far, body, nowNanos()));
    }

    private void transmit(Runnable arrival) {
      stalled.add(arrival);
      if (stalled.size() == 1) retry(200);
    }

    private void retry(int backOffMs) {
      if (cut) after(backOffMs, () -> retry(2 * backOffMs));
      while (!cut && !stalled.isEmpty()) {
        var arrival = stalled.remove();
        lastArrivalMs = Math.max(lastArrivalMs, nowMs + oneWayMs + host.tcpQueueMs);
        after(
            lastArrivalMs - nowMs,
            () -> {
              far.heardAtNanos = nowNanos();
              if (!far.closed) arrival.run();
            });
      }
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public long resentSegments() {
      return resentSegments;
    }

    @Override
    public long heardAtNanos() {
      return heardAtNanos;
    }

    @Override
    public void close() {
      if (!closed) stalled.clear();
      if (!closed && far != null) transmit(() -> far.closed = true);
      closed = true;
    }

    @Override
    public boolean isClosed() {
      return closed;
    }
  }
}
