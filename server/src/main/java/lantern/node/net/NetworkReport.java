package lantern.node.net;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.ReplicaId;

/**
 * What operators should know of the peer port.
 *
 * @param onTcp the replicas to which datagrams go over TCP, and why
 * @param heldByBuffers those of them to which socket buffers cap the rate
 * @param otherReleases who was lately refused for its release, why, and what to do
 * @param strangers the processes that were lately refused for their cluster's name
 * @param unresolved the replicas whose peer names DNS does not answer for
 */
public record NetworkReport(
    Map<ReplicaId, TcpCause> onTcp,
    Set<ReplicaId> heldByBuffers,
    List<String> otherReleases,
    List<Stranger> strangers,
    List<ReplicaId> unresolved) {
  /**
   * A process of another cluster.
   *
   * @param peer its name, and where it is
   * @param cluster its cluster's name, or empty if that has none
   */
  public record Stranger(String peer, String cluster) {
    /** Why it is refused, and what to do. */
    public String advice() {
      return "refuses %s, which is of another cluster (%s); check `cluster` and the peer addresses in both config files"
          .formatted(peer, cluster.isEmpty() ? "unnamed" : '"' + cluster + '"');
    }
  }
}
