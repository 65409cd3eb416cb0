package lantern.sim;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Pipe;
import lantern.base.peer.Service;

/**
 * The network, as TCP shows it: a lost packet delays all that follows it, a cut is silent, and a
 * stalled connection finds out that it has healed only after a back-off.
 */
public final class Wires {
  private static final long BACK_OFF_NANOS = MILLISECONDS.toNanos(200);
  private static final long TRICKLE_NANOS = MILLISECONDS.toNanos(50);
  private static final int KERNEL_BUFFER_BYTES = 64 << 10;

  /** One direction between two machines. */
  public static final class Path {
    public long delayNanos;
    public long extraNanos;
    public double loss;

    /** A random extra delay for each datagram, which reorders them. */
    public long jitterNanos;

    SharedCap bottleneck;

    /** The largest datagram that crosses. */
    public int carriedBytes = 1350;

    /** What the sender's search has found of that. */
    int foundBytes = carriedBytes;

    /** Datagrams go over TCP, which holds them up until the time given. */
    public boolean isTcpOnly;

    public long heldUntilNanos;

    /** A connection stalls for good at a frame that fills a packet, as under a wrong MTU. */
    public boolean losesFullPackets;

    /** The cap on all that leaves the sender's region, which a datagram passes first. */
    SharedCap egress;

    /** How many faults block it now. */
    int cuts;

    /** The sender's name for the other machine leads nowhere, so its dials stay silent. */
    public boolean hasStaleName;
  }

  /** Stands in for a release that sends other bytes. */
  public interface Rewrite {
    List<byte[]> frames(End from, byte[] frame, int headBytes);
  }

  public Rewrite rewrite = (_, frame, _) -> List.of(frame);

  /**
   * While the machine at a listed address is out of reach, datagrams go to any other that has
   * called under its id, as a real session's do.
   */
  public boolean answersCallers = Boolean.getBoolean("answerCallers");

  private final World world;
  private final Path[][] paths;

  Wires(World world, int machines) {
    this.world = world;
    this.paths = new Path[machines][machines];
    for (var row : paths) Arrays.setAll(row, _ -> new Path());
  }

  public Path path(Host from, Host to) {
    return paths[from.number][to.number];
  }

  /** Gives a new host the delays of another, and none of its faults. */
  void layLike(Host model, Host host) {
    for (int other = 0; other < paths.length; other++) {
      paths[host.number][other].delayNanos = paths[model.number][other].delayNanos;
      paths[other][host.number].delayNanos = paths[other][model.number].delayNanos;
    }
  }

  Network networkOf(Program from) {
    return new Network() {
      @Override
      public Link dial(ReplicaId peer, Service service) {
        return Wires.this.dial(from, peer, service);
      }

      @Override
      public List<String> addressesOf(ReplicaId peer) {
        return List.of(from.host.find(peer).address);
      }
    };
  }

  Link dial(Program from, ReplicaId peer, Service service) {
    var end = new End(from, from.host.find(peer), service);
    end.hasDialled = true;
    long handshakeNanos = 2 * path(from.host, end.remote).delayNanos;
    world.time.after(handshakeNanos, () -> end.connect(BACK_OFF_NANOS * 5));
    return end.link;
  }

  /** One end of a connection, with the frames that it has sent and the other has not yet read. */
  public final class End implements Pipe {
    private record Frame(long dueNanos, byte[] bytes) {}

    public final Program process;
    public final Host remote;
    public final Service service;
    final Link link = new Link(this);
    private final Deque<Frame> outgoing = new ArrayDeque<>();
    private End other;
    private long outgoingBytes;
    private long heardAtNanos;
    private long trickleUntilNanos = Long.MIN_VALUE;
    private long backOffNanos = BACK_OFF_NANOS;
    private boolean hasDialled;
    private boolean closed;

    End(Program process, Host remote, Service service) {
      this.process = process;
      this.remote = remote;
      this.service = service;
      this.heardAtNanos = process.nowNanos();
      process.ends.add(this);
    }

    private void connect(long retryNanos) {
      if (closed) return;
      if (path(process.host, remote).cuts + path(remote, process.host).cuts > 0
          || path(process.host, remote).hasStaleName
          || remote.isOff()) {
        world.time.after(retryNanos, () -> connect(2 * retryNanos));
      } else if (remote.running() == null) {
        process.input(this::reset);
      } else {
        other = new End(remote.running(), process.host, service);
        other.other = this;
        process.input(
            () -> {
              heardAtNanos = process.nowNanos();
              link.ping(heardAtNanos);
            });
      }
    }

    @Override
    public ReplicaId peer() {
      return remote.id;
    }

    @Override
    public void send(byte[] head, byte[] body) {
      if (closed) return;
      byte[] frame = Arrays.copyOf(head, head.length + body.length);
      System.arraycopy(body, 0, frame, head.length, body.length);
      if (process.host instanceof Machine from && remote instanceof Machine to)
        world.watchers.forEach(
            watcher -> watcher.sent(from, to, service, frame, other != null && other.closed));
      if (body.length == 0) transmit(frame);
      else rewrite.frames(this, frame, head.length).forEach(this::transmit);
    }

    /** An empty frame stands for the end of the connection. */
    private void transmit(byte[] bytes) {
      outgoingBytes += bytes.length;
      if (process.paid == null) leaveHost(bytes);
      else process.host.processor.send(this, bytes.length, () -> leaveHost(bytes));
    }

    private void leaveHost(byte[] bytes) {
      process.host.costs.passFrame(
          bytes.length, () -> remote.costs.passFrame(bytes.length, () -> enter(bytes)));
    }

    private void enter(byte[] bytes) {
      var bottleneck = path(process.host, remote).bottleneck;
      if (bottleneck == null) {
        travel(bytes);
        return;
      }
      long waitNanos = bottleneck.enqueue(bytes.length);
      world.time.after(waitNanos, () -> travel(bytes));
      if (bytes.length > KERNEL_BUFFER_BYTES) trickleUntil(world.time.nowNanos() + waitNanos);
    }

    /** Connections share a cap packet by packet, so a large frame is heard long before it ends. */
    private void trickleUntil(long endNanos) {
      boolean isTrickling = trickleUntilNanos > world.time.nowNanos();
      trickleUntilNanos = endNanos;
      if (!isTrickling)
        world.time.after(path(process.host, remote).delayNanos + TRICKLE_NANOS, this::trickle);
    }

    private void trickle() {
      if (closed || other == null || other.closed || world.time.nowNanos() > trickleUntilNanos)
        return;
      if (path(process.host, remote).cuts == 0 && !remote.isOff()) {
        other.process.input(() -> other.heardAtNanos = other.process.nowNanos());
      }
      world.time.after(TRICKLE_NANOS, this::trickle);
    }

    private void travel(byte[] bytes) {
      var path = path(process.host, remote);
      long delayNanos =
          path.delayNanos + path.extraNanos + world.random.nextLong(MICROSECONDS.toNanos(200));
      if (path.loss > 0 && world.random.nextDouble() < path.loss) {
        delayNanos += BACK_OFF_NANOS + 2 * path.delayNanos;
      }
      outgoing.add(new Frame(world.time.nowNanos() + delayNanos, bytes));
      if (outgoing.size() == 1) world.time.after(delayNanos, this::arrive);
    }

    private void arrive() {
      if (outgoing.isEmpty()) return;
      var way = path(process.host, remote);
      if (way.losesFullPackets
          && outgoing.stream().anyMatch(it -> it.bytes.length > way.carriedBytes)) return;
      if (path(process.host, remote).cuts > 0 || remote.isOff()) {
        if (other.closed && closed) return;
        world.time.after(backOffNanos, this::arrive);
        backOffNanos *= 2;
        return;
      }
      backOffNanos = BACK_OFF_NANOS;
      List<byte[]> arrived = new ArrayList<>();
      long sameWriteNanos = world.time.nowNanos() + MICROSECONDS.toNanos(200);
      while (!outgoing.isEmpty() && outgoing.peek().dueNanos <= sameWriteNanos) {
        arrived.add(outgoing.poll().bytes);
        outgoingBytes -= arrived.getLast().length;
      }
      if (!outgoing.isEmpty()) world.time.at(outgoing.peek().dueNanos, this::arrive);
      if (!other.closed) other.take(arrived);
      else if (!closed) world.time.after(path(remote, process.host).delayNanos, this::refused);
    }

    /** Slices have threads of their own. */
    private void take(List<byte[]> frames) {
      Runnable read = () -> frames.forEach(this::read);
      if (process.paid != null) process.paid.receive(service, hasDialled, frames, read);
      else if (service != Service.GATEWAY) process.sockets.arrive(read);
      else if (hasDialled) process.fromSources.arrive(read);
      else process.input(read);
    }

    private void refused() {
      if (path(remote, process.host).cuts == 0) process.input(this::reset);
    }

    private boolean isAdmitted() {
      if (service == Service.FENCE) return true;
      if (service != Service.GATEWAY && process.shuns(other.process)) return false;
      return service == Service.ROLL_CALL || process.admits(other.process);
    }

    private void read(byte[] frame) {
      if (frame.length == 0) reset();
      if (!closed && !isAdmitted()) close();
      if (closed) return;
      heardAtNanos = process.nowNanos();
      if (remote instanceof Machine from && process.host instanceof Machine to)
        world.watchers.forEach(watcher -> watcher.received(from, to, service, frame));
      boolean takesSlices = service == Service.GATEWAY && hasDialled;
      link.deliver(
          frame, takesSlices ? process.upstream() : process.endpoint(service), heardAtNanos);
    }

    @Override
    public long queuedBytes() {
      return Math.max(0, outgoingBytes - KERNEL_BUFFER_BYTES);
    }

    @Override
    public long heardAtNanos() {
      return heardAtNanos;
    }

    /** What is already on the wire may still arrive. */
    @Override
    public void close() {
      if (!closed && other != null) transmit(new byte[0]);
      reset();
    }

    /** Closes this end without a word to the other. */
    void reset() {
      closed = true;
      process.ends.remove(this);
    }

    @Override
    public boolean isClosed() {
      return closed;
    }
  }
}
