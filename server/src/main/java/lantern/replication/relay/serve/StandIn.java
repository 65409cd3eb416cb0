package lantern.replication.relay.serve;

import lantern.base.cluster.ReplicaId;
import lantern.replication.relay.message.WanMessage.Path;
import lantern.replication.relay.state.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Whether a keeper may serve other regions in place of its own region's puller, for those that
 * cannot reach that one. Loops are ruled out only while no region has more than its parent. So the
 * keeper stops with each change of puller, until the new one has all that it had then.
 */
public final class StandIn {
  private @Nullable ReplicaId puller;
  private long inheritedPosition;
  private @Nullable Path path;

  /**
   * @param present the neighbour that pulls the lane, if any
   */
  public void review(@Nullable Peer present, long ownPosition) {
    var former = puller;
    puller = present == null ? null : present.id();
    path = null;
    if (present == null || !present.id().equals(former)) {
      inheritedPosition = ownPosition;
      return;
    }
    inheritedPosition = Math.min(inheritedPosition, ownPosition);
    var status = present.status();
    // A puller with no parent tells no path.
    if (status.mark().position() >= inheritedPosition && !status.path().equals(Path.NONE))
      path = status.path();
  }

  public boolean isAble() {
    return path != null;
  }

  /** How the lane reaches the puller. */
  public Path path() {
    return path == null ? Path.NONE : path;
  }
}
