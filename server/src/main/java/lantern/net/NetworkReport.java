package lantern.net;

import java.util.List;
import java.util.Map;
import lantern.cluster.ReplicaId;

/**
 * What operators should know of the peer port.
 *
 * @param onTcp the replicas that TCP reaches and UDP does not
 * @param otherFormats the replicas that were lately refused for their peer format, and that format
 */
public record NetworkReport(List<ReplicaId> onTcp, Map<ReplicaId, Long> otherFormats) {
  /** Why a replica on that format is refused, and what to do. */
  public static String otherFormat(long format) {
    return "it speaks peer format %d, not %d, and counts as cut off until the upgrade is finished"
        .formatted(format, Greeting.PEER_FORMAT);
  }
}
