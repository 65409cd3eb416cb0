package lantern.replay;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.cluster.LaneId;
import lantern.topic.Topics.Page;
import lantern.topic.Topics.Read;

/**
 * A read that waits for its turn.
 *
 * @param asked the view when it came. Its cursor does not age while it waits.
 */
record WaitingRead(LaneId lane, Read read, Consumer<Page> answer, View asked) {
  /** The answer, if it takes no event to give it. */
  static Optional<Page> answerWithoutEvents(Read read, Optional<View> view) {
    if (view.isEmpty()) return Optional.of(new Page.Unavailable());
    var head = view.get().head();
    if (!head.epoch().equals(read.after().epoch())) return Optional.of(new Page.OtherEpoch(head));
    if (read.after().seq() >= head.seq()) return Optional.of(new Page.Events(List.of(), head));
    if (read.after().seq() < view.get().resetSeq()) return Optional.of(new Page.Requested(head));
    return Optional.empty();
  }

  /** This read may not use events at or before this position. */
  long expiredThrough(View now) {
    if (read.underWay()) return 0;
    return now.runs().equals(asked.runs()) ? asked.expiredThrough() : now.expiredThrough();
  }
}
