package lantern.replication.relay.message;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.LogId;
import lantern.replication.history.Lineage;
import lantern.replication.relay.message.WanMessage.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells its neighbours about one lane.
 *
 * @param hasSource it could feed the region now
 * @param turn its place in the succession, by its own config file
 * @param puller the fit puller that it hears directly, if any
 * @param disputed its mark is not in the home's history
 * @param bulletins in the lane's home or from a stand-in, news of the other regions
 * @param piecesWith if it holds pieces that it has not stored, the neighbour that it has sent them
 *     to, or else itself
 * @param isRefilling its copy began with a snapshot and is not yet whole, so it can give none
 * @param expiredThrough how far its copy has expired, for a neighbour with no room for entries
 * @param path how the lane reaches it from other regions, for a neighbour that stands in for it
 * @param isReplayingExpired a replay reads expired events there, and may move to a neighbour
 * @param formerEnd while it does not hear the home, where its copy's previous epoch ended
 * @param bequest while it resigns, who goes on from its subscription
 */
public record LaneStatus(
    LaneId lane,
    LogId mark,
    Fitness fitness,
    boolean hasSource,
    int turn,
    Claim claim,
    @Nullable ReplicaId puller,
    boolean disputed,
    List<Bulletin> bulletins,
    @Nullable ReplicaId piecesWith,
    boolean isRefilling,
    long expiredThrough,
    Path path,
    boolean isReplayingExpired,
    Lineage formerEnd,
    @Nullable Bequest bequest) {

  /** How good a puller it would make, best first. The order is part of the peer format. */
  public enum Fitness {
    FIT,
    /** It keeps stalling. */
    SICK,
    /** It has found no way to a working home, or only a thin one, or its disk is full. */
    UNFED,
    /** It is behind its neighbours, or cannot write. */
    BEHIND,
    LEAVING
  }

  /** The order is part of the peer format. */
  public enum Claim {
    NONE,
    /** It will be the puller as soon as the present one lets go. */
    READY,
    PULLER
  }
}
