package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import lantern.KnownBug;
import org.junit.jupiter.api.Test;

/** A proxy passes a viewer over any idle connection, which a publish may have opened. */
class ReusedConnectionTest {
  private static final int VIEWERS = 30;

  /** {@link Spreading} begins after ten calm seconds, and these viewers take five to close. */
  private static final int PATIENCE_SECONDS = 20;

  @Test
  @KnownBug("proxied-viewers-never-even-out")
  void viewersOnConnectionsThatPublishesOpenedAreEvenedOutToo() throws Exception {
    try (var port = new Port()) {
      for (int i = 0; i < VIEWERS; i++) {
        Caller proxy = port.connect();
        proxy.post("{'topic':'lisbon/other','data':1}").expect(200, "'seq'");
        proxy.upgradeAt("/v1/ws?movable=1").say("{'type':'subscribe','topic':'lisbon/board'}");
        proxy.expectFrame("'type':'subscribed'");
      }

      // A neighbour is down at the first review, and back with no viewers from the second.
      var isBack = new AtomicBoolean();
      port.gateway.spreadViewers(
          () -> isBack.getAndSet(true) ? OptionalLong.of(VIEWERS / 2) : OptionalLong.empty());

      for (int i = 0; i < PATIENCE_SECONDS && port.gateway.viewers() == VIEWERS; i++) {
        Thread.sleep(1000);
      }
      assertTrue(port.gateway.viewers() < VIEWERS, "with twice the mean, it sent no viewer away");
    }
  }
}
