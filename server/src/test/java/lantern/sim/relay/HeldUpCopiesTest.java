package lantern.sim.relay;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.peer.Service;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Nothing moves on the connections that carry copies, as when a backlog's packets are lost. */
class HeldUpCopiesTest {
  @Test
  void aPublishStillReachesItsLeader() {
    try (var world = World.running(Settings.of(3), 1).runFor(ofSeconds(3))) {
      world.wires.rewrite =
          (from, frame, _) -> from.service == Service.BULK ? List.of() : List.of(frame);
      for (var machine : world.machines)
        assertInstanceOf(Outcome.Stored.class, world.publish(machine, world.topics.getFirst()));
    }
  }
}
