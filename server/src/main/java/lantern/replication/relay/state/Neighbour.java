package lantern.replication.relay.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Room;
import lantern.base.peer.Link;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayMessage.Status;
import org.jspecify.annotations.Nullable;

/** Another replica of this region that is being heard, and what it last said. */
public final class Neighbour {
  private final Link link;
  private final Status status;
  private final Map<LaneId, Peer> lanes;
  private List<Region> clearFrom = List.of();

  /**
   * @param ownIds this replica's own object for each lane. Every lane looks itself up in every
   *     neighbour 20 times a second, and the same object is found without comparing names.
   */
  Neighbour(Link link, Status status, Map<LaneId, LaneId> ownIds) {
    this.link = link;
    this.status = status;
    this.lanes = HashMap.newHashMap(status.lanes().size());
    for (var lane : status.lanes()) {
      var rank = new Peer.Rank(status.hearsMajority(), lane.fitness(), lane.turn(), link.peer());
      lanes.put(ownIds.getOrDefault(lane.lane(), lane.lane()), new Peer(link, rank, lane));
    }
  }

  ReplicaId id() {
    return link.peer();
  }

  Link link() {
    return link;
  }

  /** How long ago the last bytes that have come from it were sent. */
  long unheardNanos(long nowNanos) {
    return link.silenceNanos(nowNanos) + link.behindNanos();
  }

  boolean hearsMajority() {
    return status.hearsMajority();
  }

  Room room() {
    return status.room();
  }

  /** Whether it shows that the way from a region is not full, as the plan has it. */
  public boolean hearsClearly(Region from) {
    return clearFrom.contains(from);
  }

  /** Whether it is the puller of any lane of that home. */
  public boolean pullsFrom(Region home) {
    return lanes.values().stream()
        .anyMatch(it -> it.isPuller() && it.status().lane().home().equals(home));
  }

  void receive(RelayMessage.Clear clear) {
    clearFrom = clear.from();
  }

  /** Of the lanes of that home which it keeps. */
  public Stream<Epoch> epochsOf(Region home) {
    return status.lanes().stream()
        .filter(lane -> lane.lane().home().equals(home))
        .map(lane -> lane.mark().epoch());
  }

  /** Null if it does not keep the lane, or its config file lacks the lane's home. */
  public @Nullable Peer in(LaneId lane) {
    return lanes.get(lane);
  }
}
