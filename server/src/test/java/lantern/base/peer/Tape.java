package lantern.base.peer;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import lantern.base.cluster.ReplicaId;

/** A pipe whose frames a test carries by hand. */
public final class Tape implements Pipe {
  public final Deque<byte[]> frames = new ArrayDeque<>();
  public final Link link = new Link(this);
  private final ReplicaId peer;
  private boolean closed;

  public Tape(ReplicaId peer) {
    this.peer = peer;
  }

  /** A link that is already up, to a peer whose clock agrees with ours. */
  public static Tape up(ReplicaId peer) {
    var tape = new Tape(peer);
    tape.link.deliver(new byte[16], null, 0);
    tape.frames.clear();
    return tape;
  }

  @Override
  public ReplicaId peer() {
    return peer;
  }

  @Override
  public void send(byte[] head, byte[] body) {
    frames.add(ByteBuffer.allocate(head.length + body.length).put(head).put(body).array());
  }

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public long heardAtNanos() {
    return 0;
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }
}
