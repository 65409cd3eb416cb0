package lantern.base.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.Test;

/** A neighbour's second dial comes while its first is still heard. */
class MeshTest {
  private static final ReplicaId NEIGHBOUR = new ReplicaId("lisbon-1");

  private static final class Patient implements Mesh.Liveness {
    @Override
    public long silenceNanos(Link link, long nowNanos) {
      return link.silenceNanos(nowNanos);
    }

    @Override
    public boolean isDead(Link link, long nowNanos) {
      return false;
    }

    @Override
    public long keepAliveNanos(ReplicaId id) {
      return Long.MAX_VALUE;
    }
  }

  private final Mesh mesh =
      new Mesh(
          new ReplicaId("lisbon-2"),
          List.of(NEIGHBOUR),
          (peer, _) -> new Tape(peer).link,
          Service.BULK,
          new Patient(),
          0);

  @Test
  void aFreshOneReplacesIt() {
    var first = greeting(0);
    var second = greeting(0);

    assertTrue(first.isClosed());
    assertFalse(second.isClosed());
  }

  @Test
  void oneThatAFaultHeldUpDoesNot() {
    var first = greeting(0);
    var second = greeting(-SECONDS.toNanos(5));

    assertFalse(first.isClosed());
    assertTrue(second.isClosed());
  }

  /** A link that came up at that time, and whose greeting arrives at time zero. */
  private Link greeting(long sentAtNanos) {
    var link = new Tape(NEIGHBOUR).link;
    link.deliver(ByteBuffer.allocate(16).putLong(sentAtNanos).array(), mesh, sentAtNanos);
    link.deliver(ByteBuffer.allocate(17).putLong(sentAtNanos).array(), mesh, 0);
    return link;
  }
}
