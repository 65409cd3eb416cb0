package lantern.node.net;

import java.nio.ByteBuffer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.cluster.ReplicaId;
import lantern.replication.history.ShownLife;

/**
 * Keeps the machines of a replaced home off every link but the one that tells them so. They may
 * have the new machines' ids, and would take their links.
 *
 * @param own the life to greet with
 */
record LifeCheck(Supplier<ShownLife> own, BiPredicate<ReplicaId, ShownLife> isRefused) {
  /** For a gateway, which has no folder. */
  static final LifeCheck NONE = new LifeCheck(() -> ShownLife.FIRST, (_, _) -> false);

  /** A roll call must stop a machine that runs apart, even if that one's life is earlier. */
  boolean refusesCall(Greeting caller) {
    if (!caller.isRollCall()) return refuses(caller);
    int lead = caller.life().number() - own.get().number();
    return lead < 0 || (lead == 0 && isRefused.test(caller.from(), caller.life()));
  }

  private boolean refuses(Greeting peer) {
    return !peer.needsNoListing()
        && !peer.isFromGateway()
        && isRefused.test(peer.from(), peer.life());
  }

  /** Passes a peer's frames on, until its home is replaced. */
  Consumer<ByteBuffer> guard(Greeting peer, Connection connection, Consumer<ByteBuffer> frames) {
    if (peer.needsNoListing() || peer.isFromGateway()) return frames;
    return frame -> {
      if (isRefused.test(peer.from(), peer.life())) connection.close();
      else frames.accept(frame);
    };
  }
}
