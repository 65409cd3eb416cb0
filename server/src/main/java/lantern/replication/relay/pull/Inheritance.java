package lantern.replication.relay.pull;

import lantern.replication.relay.duty.Duty.Role;
import lantern.replication.relay.message.Bequest;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes the subscription follow the duty. A puller that resigns names its heir, which subscribes at
 * once. The parent goes on from the first one's fence, so the lane neither pauses nor comes twice.
 */
final class Inheritance {
  private final RelayContext context;
  private @Nullable Bequest given;
  private @Nullable Bequest taken;
  private boolean isOpen;

  Inheritance(RelayContext context) {
    this.context = context;
  }

  /** This replica's, while it resigns. */
  @Nullable Bequest bequest() {
    return given;
  }

  /**
   * This replica has taken a bequest, and what came before its subscription may still be with the
   * predecessor. So it goes on copying from its neighbours, and requests nothing.
   */
  boolean isOpen() {
    return isOpen;
  }

  void settle() {
    isOpen = false;
  }

  void review(Role role, @Nullable Puller puller, Peers peers, long nowNanos) {
    if (role != Role.RESIGNING) given = null;
    if (puller == null) return;
    isOpen &= puller.isPulling();
    if (role == Role.RESIGNING && given == null) give(puller, peers, nowNanos);
    if (role == Role.READY
        && peers.puller() instanceof Peer predecessor
        && predecessor.status().bequest() instanceof Bequest bequest
        && bequest.heir().equals(context.self())
        && !bequest.equals(taken)) {
      taken = bequest;
      isOpen |= puller.inherit(bequest, nowNanos);
    }
  }

  private void give(Puller puller, Peers peers, long nowNanos) {
    var heir = peers.best(peer -> peer.status().claim() == Claim.READY);
    if (heir == null || peers.puller() != null) return;
    given = puller.bequeath(heir.id());
    if (given != null) context.neighbourhood().announce(nowNanos);
  }
}
