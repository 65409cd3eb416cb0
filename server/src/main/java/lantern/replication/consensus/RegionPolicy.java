package lantern.replication.consensus;

import java.util.List;
import java.util.Optional;
import lantern.replication.consensus.RaftMessage.History;
import lantern.replication.consensus.Retention.Policy;

/**
 * The longest {@code retention} and {@code max_hold} in force among a region's replicas. One on an
 * empty folder cannot know that its config file's shorter times still wait for an order.
 */
final class RegionPolicy {
  private Policy own;
  private Optional<Policy> neighbours = Optional.empty();
  private boolean isShared;

  RegionPolicy(Policy own) {
    this.own = own;
  }

  void adopt(Policy next) {
    own = next;
  }

  void share() {
    isShared = true;
  }

  /** Never the longest, or two replicas would keep each other from shortening it. */
  Optional<Policy> toTell() {
    return isShared ? Optional.of(own) : Optional.empty();
  }

  /**
   * @param heard from the neighbours in reach
   * @param areMostHeard only then is an earlier word forgotten
   */
  void hear(List<History> heard, boolean areMostHeard) {
    if (areMostHeard) neighbours = Optional.empty();
    for (var history : heard) history.policy().ifPresent(this::lengthen);
  }

  Policy longest() {
    return neighbours.map(own::orLonger).orElse(own);
  }

  private void lengthen(Policy theirs) {
    neighbours = Optional.of(neighbours.map(theirs::orLonger).orElse(theirs));
  }
}
