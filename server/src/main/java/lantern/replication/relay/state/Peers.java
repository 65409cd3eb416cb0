package lantern.replication.relay.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.replication.relay.message.LaneStatus;
import org.jspecify.annotations.Nullable;

/** The neighbours that keep one lane, and are heard at one moment. */
public record Peers(ReplicaId self, List<Peer> all) {
  public static Peers of(ReplicaId self, LaneId lane, Collection<Neighbour> heard) {
    var all = new ArrayList<Peer>(heard.size());
    for (var neighbour : heard) {
      var peer = neighbour.in(lane);
      if (peer != null) all.add(peer);
    }
    return new Peers(self, all);
  }

  public Peers without(Predicate<Peer> isLeftOut) {
    return new Peers(self, all.stream().filter(isLeftOut.negate()).toList());
  }

  public @Nullable Peer best(Predicate<Peer> among) {
    Peer best = null;
    for (var peer : all) {
      if ((best == null || peer.rank().beats(best.rank())) && among.test(peer)) best = peer;
    }
    return best;
  }

  public boolean any(Predicate<Peer> test) {
    for (var peer : all) if (test.test(peer)) return true;
    return false;
  }

  public @Nullable Peer get(ReplicaId id) {
    return best(peer -> peer.id().equals(id));
  }

  public @Nullable Peer puller() {
    return best(Peer::isPuller);
  }

  /**
   * A neighbour that hears a puller which this replica does not. A sick one is slow to notice a
   * death, so its word does not count.
   */
  public @Nullable Peer bridge() {
    var puller = puller();
    return best(
        peer -> {
          var named = peer.status().puller();
          if (named == null
              || named.equals(self)
              || peer.status().fitness() == LaneStatus.Fitness.SICK) return false;
          return (puller == null || !named.equals(puller.id())) && get(named) == null;
        });
  }
}
