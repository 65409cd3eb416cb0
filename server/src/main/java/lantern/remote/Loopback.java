package lantern.remote;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import lantern.cluster.ReplicaId;
import lantern.peer.Endpoint;
import lantern.peer.Link;
import lantern.peer.Pipe;

/** A replica as its own gateway: both ends of a link on one thread, with no socket between. */
public final class Loopback {
  public final Upstream upstream;
  public final GatewayService service;

  private record Frame(End to, byte[] bytes) {}

  private final ReplicaId self;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private long nowNanos;

  public Loopback(
      GatewayService.Source source,
      ReplicaId self,
      long maxTopics,
      Runnable wake,
      RandomGenerator random,
      long nowNanos) {
    this.self = self;
    this.nowNanos = nowNanos;
    this.service = new GatewayService(source, wake, nowNanos);
    var parts =
        new Upstream.Parts(source.topology(), (_, _) -> dial(), maxTopics, 2 << 20, wake, random);
    this.upstream = Upstream.ofSelf(parts, self, nowNanos);
  }

  public long turn(long nowNanos) {
    this.nowNanos = nowNanos;
    long waitNanos = service.turn(nowNanos) - nowNanos;
    deliver();
    waitNanos = Math.min(waitNanos, upstream.turn(nowNanos) - nowNanos);
    return nowNanos + (deliver() ? 0 : waitNanos);
  }

  private boolean deliver() {
    boolean any = !frames.isEmpty();
    for (Frame frame; (frame = frames.poll()) != null; ) {
      frame.to.link.deliver(frame.bytes, frame.to.endpoint, nowNanos);
    }
    return any;
  }

  private Link dial() {
    var near = new End(upstream);
    var far = new End(service);
    near.other = far;
    far.other = near;
    near.link.ping(nowNanos);
    return near.link;
  }

  private final class End implements Pipe {
    final Endpoint endpoint;
    final Link link = new Link(this);
    End other = this;
    boolean isClosed;

    End(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public ReplicaId peer() {
      return self;
    }

    @Override
    public void send(byte[] head, byte[] body) {
      byte[] bytes = Arrays.copyOf(head, head.length + body.length);
      System.arraycopy(body, 0, bytes, head.length, body.length);
      if (!isClosed) frames.add(new Frame(other, bytes));
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public long heardAtNanos() {
      return nowNanos;
    }

    @Override
    public void close() {
      isClosed = other.isClosed = true;
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }
  }
}
