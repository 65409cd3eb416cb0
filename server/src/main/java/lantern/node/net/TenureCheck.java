package lantern.node.net;

import java.nio.ByteBuffer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.cluster.ReplicaId;

/**
 * Keeps the machines of a replaced home off every link but the one that tells them so. They may
 * have the new machines' ids, and would take their links.
 *
 * @param own the tenure to greet with, or 0
 */
record TenureCheck(LongSupplier own, BiPredicate<ReplicaId, Long> isShunned) {
  /** For a gateway, which has no folder. */
  static final TenureCheck NONE = new TenureCheck(() -> 0, (_, _) -> false);

  boolean refuses(Greeting peer) {
    return !peer.isForFence() && isShunned.test(peer.from(), peer.tenure());
  }

  /** Passes a peer's frames on, until its home is replaced. */
  Consumer<ByteBuffer> guard(Greeting peer, Connection connection, Consumer<ByteBuffer> frames) {
    return frame -> {
      if (refuses(peer)) connection.close();
      else frames.accept(frame);
    };
  }
}
