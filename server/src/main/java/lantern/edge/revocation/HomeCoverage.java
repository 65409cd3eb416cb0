package lantern.edge.revocation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.revoked.HomeHistory;
import lantern.base.revoked.TokenCoverage;
import lantern.base.revoked.WholeMark;
import lantern.base.topic.Epoch;
import lantern.edge.revocation.HeadFollowers.Followed;

/**
 * Says which tokens a copy of one home has every revocation of. It follows the whole mark in each
 * lane. Any topic shows its lane's epoch, so those of an earlier history tell it the next one.
 */
final class HomeCoverage {
  /** One lane's mark. */
  private final class Mark {
    final Followed topic;
    long head;

    Mark(LaneId lane) {
      topic = heads.of(history.wholeMark(lane, topology), (seq, _) -> take(seq));
    }

    private void take(long seq) {
      head = seq;
      hasNews = true;
    }
  }

  /** As it was, so that it always has those lanes. */
  private final Topology topology;

  private final HeadFollowers heads;
  private final List<LaneId> lanes;
  private HomeHistory history;
  private List<Mark> marks = List.of();
  private TokenCoverage coverage = new TokenCoverage(Long.MAX_VALUE, true);
  private boolean isWhole;
  private boolean hasNews;

  HomeCoverage(Region home, Topology listed, HeadFollowers heads) {
    this.topology = listed.copy();
    this.heads = heads;
    this.lanes = topology.lanes(home);
    this.history = new HomeHistory(home, Collections.nCopies(lanes.size(), Epoch.NONE));
    follow();
  }

  List<LaneId> lanes() {
    return lanes;
  }

  TokenCoverage coverage() {
    return coverage;
  }

  /** Each lane of this copy has what the home took from the others. */
  boolean isWhole() {
    return isWhole;
  }

  /** Whether {@link #coverage} holds for a head of that epoch. */
  boolean appliesTo(Epoch epoch) {
    return history.epochs().contains(epoch);
  }

  /** Call it after the heads have taken their news. */
  void review() {
    while (hasNews) {
      hasNews = false;
      var epochs = new ArrayList<>(history.epochs());
      for (int lane = 0; lane < epochs.size(); lane++) {
        Epoch seen = marks.get(lane).topic.epoch();
        if (!seen.equals(Epoch.NONE)) epochs.set(lane, seen);
      }
      if (!epochs.equals(history.epochs())) {
        history = new HomeHistory(history.home(), List.copyOf(epochs));
        follow();
      }
      measure();
    }
  }

  void close() {
    marks.forEach(mark -> mark.topic.close());
  }

  private void follow() {
    close();
    marks = lanes.stream().map(Mark::new).toList();
    marks.forEach(mark -> mark.topic.open());
  }

  private void measure() {
    long second = history.epochs().stream().mapToLong(Epoch::second).max().orElseThrow();
    var newest = history.epochs().stream().filter(epoch -> epoch.second() == second);
    var byDate = new TokenCoverage(second, newest.allMatch(Epoch::voidsOlderTokens));
    var copied =
        WholeMark.inHead(marks.stream().mapToLong(mark -> mark.head).min().orElseThrow())
            .map(WholeMark::coverage);
    isWhole = copied.isPresent();
    coverage = copied.map(byDate::plus).orElse(byDate);
  }
}
