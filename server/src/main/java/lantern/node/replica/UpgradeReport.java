package lantern.node.replica;

import java.time.Duration;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * How far a replica is from the newest feature level of its release.
 *
 * @param floor it cannot go back to a release that lacks this level
 * @param olderPeer a replica or gateway of an older release that it hears now
 * @param trialLeft until it lets the level rise by itself
 * @param undatedTokensOn where one was last used, while that makes the trial longer
 */
public record UpgradeReport(
    FeatureLevel inForce,
    FeatureLevel floor,
    FeatureLevel newest,
    @Nullable ReplicaId olderPeer,
    Duration trialLeft,
    @Nullable ReplicaId undatedTokensOn) {}
