package lantern.node.admin;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's answer to {@code GET /v1/state}.
 *
 * @param gateway its admin address, which serves as its name
 * @param notReady why it takes no clients; null when it is ready
 * @param upstream the replica that it uses, or the first of several; null while it reaches none
 * @param moves to another replica, by the reason for leaving
 */
public record GatewayState(
    String gateway,
    String region,
    String version,
    String configId,
    long uptimeMs,
    @Nullable String notReady,
    @Nullable String upstream,
    List<String> spares,
    List<SourceState> sources,
    long topics,
    Map<String, Long> moves,
    List<Home> homes,
    ReplicaState.Clients clients) {

  public record Home(String home, String state, @Nullable Long lagMs) {}
}
