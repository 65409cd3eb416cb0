package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;

class CoreThreadTest {
  /** A gateway's publish, or a probe, may come between the core's end and the process's. */
  @Test
  void inputThatComesAfterItHasStoppedIsDropped() {
    var core = new CoreThread("stopped");
    core.stop();

    assertFalse(core.ask(nowNanos -> nowNanos).isDone());
  }
}
