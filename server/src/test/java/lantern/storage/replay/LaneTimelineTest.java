package lantern.storage.replay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class LaneTimelineTest {
  @Test
  void aBusyLaneRemembersForLongerThanAReplayHoldsItsEvents() {
    var timeline = new LaneTimeline();
    // One entry expires every tenth of a second, for ten minutes.
    for (long tenth = 1; tenth <= 6_000; tenth++) {
      var stamp = new Entry.Stamp(new Epoch(1), 1, tenth * 100, tenth, tenth, tenth);
      var entry = Entry.NONE.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]);
      timeline.add(entry, MILLISECONDS.toNanos(tenth * 100));
    }

    assertEquals(4_200, timeline.expiredThroughAt(MILLISECONDS.toNanos(420_000)));
    assertEquals(4_200, timeline.expiredThroughAt(MILLISECONDS.toNanos(420_099)));
    assertEquals(5_999, timeline.expiredThroughAt(MILLISECONDS.toNanos(599_999)));
  }
}
