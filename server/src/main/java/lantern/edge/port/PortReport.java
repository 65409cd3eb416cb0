package lantern.edge.port;

import java.util.Map;
import lantern.base.seal.SealDesk.SealCounts;

/**
 * The client port at one moment. Totals count from the start of the process.
 *
 * @param connections open WebSockets and event streams
 * @param maxConnections the sockets that the port takes before it turns clients away
 * @param laggards connections whose socket is full
 * @param publishes events by result: {@code stored}, {@code duplicate} or an error code. A request
 *     that is refused whole counts once.
 * @param publishRequests by result: {@code stored}, {@code rejected} or {@code failed}
 * @param resets by reason
 * @param refusals clients told to come back later, by the limit that they met
 */
public record PortReport(
    long connections,
    long maxConnections,
    long subscriptions,
    long laggards,
    long deliveries,
    Map<String, Long> publishes,
    Map<String, Long> publishRequests,
    Map<String, Long> resets,
    Map<String, Long> refusals,
    SealCounts seals) {}
