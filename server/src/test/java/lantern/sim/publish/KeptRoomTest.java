package lantern.sim.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.topic.Keep;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class KeptRoomTest {
  private static final int AT_ONCE = 200;

  @AutoClose private final World world = World.running(Settings.of(1).withLanes(8), 1);
  private final Machine replica = world.machines.getFirst();
  private int topics;

  @Test
  void aProjectGetsNoNewShareFromALeaderThatDidNotSeeItTakeTheFirst() {
    world.runUntil("values are kept", () -> keepMore("greedy") > 0);
    while (keepMore("greedy") > 0) assertTrue(topics < 100_000);

    replica.kill().start();
    world.settle();

    assertEquals(0, keepMore("greedy"));
    assertEquals(AT_ONCE, keepMore("modest"));
  }

  /** Returns how many were stored, all in one lane. */
  private long keepMore(String project) {
    var drafts =
        Stream.generate(
                () -> Topic.parse(replica.region + "/" + project + "/" + topics++).orElseThrow())
            .filter(topic -> topic.lane(world.topology).number() == 0)
            .limit(AT_ONCE)
            .map(this::kept)
            .toList();
    return world.publish(replica, drafts).stream().filter(Outcome.Stored.class::isInstance).count();
  }

  private Draft kept(Topic topic) {
    byte[] data = ByteBuffer.allocate(Keep.MAX_DATA_BYTES).putInt(topics).array();
    return new Draft(topic, data, null, OptionalLong.empty()).keptFor(3600);
  }
}
