package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExitTest {
  @Test
  void lastWorkIsWaitedFor() {
    var done = new CompletableFuture<Boolean>();
    assertTrue(Exit.finishesWithin(Duration.ofMinutes(5), () -> done.complete(true)));
    assertTrue(done.isDone());
  }

  @Test
  void butNotIfItHangs() {
    var disk = new CompletableFuture<Boolean>();
    assertFalse(Exit.finishesWithin(Duration.ofMillis(50), disk::join));
    disk.complete(true);
  }
}
