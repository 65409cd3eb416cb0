package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.meter.Usage;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class RationsTest {
  private static final Topic FLOOD = Topic.parse("lisbon/flood/a").orElseThrow();
  private static final Topic QUIET = Topic.parse("lisbon/quiet/a").orElseThrow();

  @Test
  void aBackfillLeavesRoomForOtherProjectsKeys() {
    long[] used = {0};
    var keys = new Rations(() -> new Usage("keys", used[0], 90_000), 8, 0);
    // Seven other lanes take as much of it.
    for (keys.update(0); keys.admits(FLOOD); keys.update(0)) {
      keys.charge(FLOOD, 1);
      used[0] += 8;
    }
    assertTrue(used[0] >= 80_000 && used[0] <= 86_000, used[0] + " keys");
    assertTrue(keys.admits(QUIET));
  }
}
