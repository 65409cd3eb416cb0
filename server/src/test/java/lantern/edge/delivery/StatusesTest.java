package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.cluster.Region;
import lantern.base.topic.Freshness.Standing;
import org.junit.jupiter.api.Test;

final class StatusesTest {
  @Test
  void aLevelHomeIsCalledLiveOnlyOnceItsSealIsOutOfDoubt() {
    var statuses = new Statuses();
    statuses.follow(
        new HomeStanding(new Region("lisbon"), new Standing(OptionalLong.of(0), false)));
    var told = new ArrayList<Frame.State>();

    for (boolean isInDoubt : List.of(true, false)) {
      statuses.tell(List.of(), 0, _ -> isInDoubt, false, 0, (it, _) -> told.add(it.state()));
    }

    assertEquals(List.of(Frame.State.LAGGING, Frame.State.LIVE), told);
  }
}
