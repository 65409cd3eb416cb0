package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.base.meter.ProjectUsage;
import org.junit.jupiter.api.Test;

class WatchUsageTest {
  @Test
  void wordThatATopicHasNoValueIsNoDelivery() throws Exception {
    try (var port = new Port()) {
      Caller watcher =
          port.connect().upgrade().say("{'type':'watch','topic':'lisbon/acme/unused'}");
      watcher.expectFrame("'type':'watching'").expectFrame("'type':'no_value'");
      // Its thread hands its counts to the ledger a few times a second.
      Thread.sleep(1000);

      var usage =
          port.meters.usage.first(9, ProjectUsage.BUSIEST_FIRST, _ -> true, System.nanoTime());
      assertEquals(0, usage.stream().mapToLong(ProjectUsage::delivered).sum());
    }
  }
}
