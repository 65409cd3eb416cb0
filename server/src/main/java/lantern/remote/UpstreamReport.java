package lantern.remote;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.cluster.ReplicaId;

/**
 * A gateway's links at one moment, for operators.
 *
 * @param replica the one that it uses; empty while it reaches none
 * @param topics those whose heads it follows
 * @param moves to another replica since it started, by the reason for leaving
 */
public record UpstreamReport(
    Optional<ReplicaId> replica,
    List<ReplicaId> spares,
    long topics,
    long readsWaiting,
    Map<String, Long> moves) {}
