package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.lang.reflect.Proxy;
import java.util.List;
import lantern.base.admission.Draft;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** No simulated world lives to see the end of a part's range. */
class LabellerTest {
  private static final Topic BOARD = Topic.parse("lisbon/board").orElseThrow();
  private static final Numbered EVENT = new Numbered(BOARD, 1, null, new byte[] {'1'});

  @Test
  void aPartThatNearsTheEndOfItsRangeIsResetIntoTheNextThatIsOn() {
    assertEquals(List.of(3 * Feed.RANGE), resetsAt(2 * Feed.RANGE - 1000));
  }

  @Test
  void afterItsLastRangeItIsOff() {
    assertEquals(List.of(Draft.MAX_RESET_SEQ), resetsAt(Draft.MAX_RESET_SEQ - 1000));
  }

  private static List<Long> resetsAt(long head) {
    var index =
        Proxy.newProxyInstance(
            LaneIndex.class.getClassLoader(),
            new Class<?>[] {LaneIndex.class},
            (_, _, topic) -> ((Topic) topic[0]).isHidden() ? Feed.RANGE : head);
    var labeller = new Labeller((LaneIndex) index);
    assertFalse(Labeller.labelled(EVENT, labeller.showing(BOARD)).isLabelled());
    return labeller.switches().stream().map(Numbered::seq).toList();
  }
}
