package lantern.replica;

import java.util.List;
import java.util.Map;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.consensus.GroupReport;
import lantern.health.Stall;
import lantern.log.Room;
import lantern.relay.RelayReport;
import org.jspecify.annotations.Nullable;

/**
 * A replica at one moment, for operators.
 *
 * @param notReady why it takes no clients, and what to do; null when it is ready
 * @param sickness why it leaves its duties to its neighbours
 * @param eventsApplied for each home, since the process started
 */
public record ReplicaReport(
    ReplicaId id,
    @Nullable String notReady,
    Stall sickness,
    Room room,
    List<GroupReport> groups,
    RelayReport relay,
    Map<Region, Long> eventsApplied) {}
