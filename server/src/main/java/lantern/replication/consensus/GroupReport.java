package lantern.replication.consensus;

import java.util.List;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * One home lane as this replica sees it.
 *
 * @param isChanging those voters are from an entry that has yet to commit
 * @param confirmed this replica's vote and acknowledgements count
 * @param hasMetAll since it started, it has reached as many voters as the leader does
 * @param isNeeded stopping this replica would cost the lane its majority, or a vote that it needs
 *     to get one back. Never so with under three voters, where there is no choice.
 * @param elections how often this replica has won the lane since it started, handovers aside
 * @param trouble why nothing can be published, and what to do
 */
public record GroupReport(
    int lane,
    long term,
    @Nullable ReplicaId leader,
    List<ReplicaId> voters,
    boolean isChanging,
    boolean confirmed,
    boolean hasMetAll,
    boolean isNeeded,
    long committedThrough,
    long elections,
    @Nullable String trouble) {}
