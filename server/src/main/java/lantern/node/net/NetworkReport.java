package lantern.node.net;

import java.util.List;
import java.util.Map;
import lantern.base.cluster.ReplicaId;

/**
 * What operators should know of the peer port.
 *
 * @param onTcp the replicas to which datagrams go over TCP, and why
 * @param otherFormats the replicas that were lately refused for their peer format, and that format
 * @param strangers the processes that were lately refused for their cluster's name
 * @param unresolved the replicas whose peer names DNS does not answer for
 */
public record NetworkReport(
    Map<ReplicaId, TcpCause> onTcp,
    Map<ReplicaId, Long> otherFormats,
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

  /** Why a replica on that format is refused, and what to do. */
  public static String otherFormat(long format) {
    return "it speaks another peer format (%d), and counts as cut off until the upgrade is finished"
        .formatted(format);
  }
}
