package lantern.edge.port.rehearsal;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyStagedViewerIsSubscribedAndEveryPublishIsStored(boolean hasTls) throws Exception {
    assertEquals(3, new Rehearsal(hasTls).play(3, System.nanoTime() + MINUTES.toNanos(1)));
  }

  @Test
  void itEndsAtItsDeadline() throws Exception {
    assertEquals(0, new Rehearsal(false).play(Integer.MAX_VALUE, System.nanoTime()));
  }
}
