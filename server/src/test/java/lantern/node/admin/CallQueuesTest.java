package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CallQueuesTest {
  private final CallQueues queues = new CallQueues();
  private final List<CompletableFuture<String>> made = new ArrayList<>();

  @Test
  void aHungAddressHoldsFewCallsAndDelaysNoOther() {
    for (int i = 0; i < 10; i++) {
      var _ = call("hung");
    }
    assertEquals(CallQueues.OPEN_MAX_EACH, made.size());

    var other = call("well");
    made.getLast().complete("ok");
    assertEquals("ok", other.getNow(""));
  }

  @Test
  void theTurnGoesToTheFirstCallThatIsStillWanted() {
    for (int i = 0; i < CallQueues.OPEN_MAX_EACH; i++) {
      var _ = call("slow");
    }
    call("slow").completeExceptionally(new TimeoutException());
    var wanted = call("slow");

    made.getFirst().completeExceptionally(new TimeoutException());

    assertEquals(CallQueues.OPEN_MAX_EACH + 1, made.size());
    made.getLast().complete("ok");
    assertEquals("ok", wanted.getNow(""));
  }

  private CompletableFuture<String> call(String address) {
    return queues.inTurn(
        address,
        () -> {
          made.add(new CompletableFuture<>());
          return made.getLast();
        });
  }
}
