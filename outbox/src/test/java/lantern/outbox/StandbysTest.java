package lantern.outbox;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbysTest {
  private final Standbys standbys = new Standbys();
  private final List<Integer> generationsAt = new ArrayList<>();
  private String identity = "first";
  private int second = -60;
  private int rowsPerSecond;
  private long rows;

  @Test
  void pagesReloadEverMoreRarelyWhileAStandbyIsAway() {
    pass(60, "a", "b");
    pass(20_000, "b");
    assertEquals(List.of(10, 30, 90, 270, 810, 2_430), generationsAt);
  }

  @Test
  void butOnlyOnceTheEditsHaveStopped() {
    rowsPerSecond = 1;
    pass(60, "a");
    pass(601);
    rowsPerSecond = 0;
    pass(60);
    assertEquals(List.of(610), generationsAt);
  }

  @Test
  void aStandbyThatJoinsDoesNotHideOneThatLeaves() {
    pass(59, "a");
    pass(1, "a", "b");
    pass(20_000, "b");
    assertEquals(List.of(10, 30, 90, 270, 810, 2_430), generationsAt);
  }

  @Test
  void norDoesOneThatJoinsLater() {
    pass(60, "a");
    pass(8);
    pass(100, "b");
    assertEquals(List.of(10, 30, 90), generationsAt);
  }

  @Test
  void aStandbyThatRestartsOnItsSlotReloadsNothing() {
    pass(60, "slot a");
    pass(8);
    pass(600, "slot a");
    assertEquals(List.of(), generationsAt);
  }

  @Test
  void norDoesAConnectionThatIsSeenOnce() {
    pass(1, "a");
    pass(600);
    assertEquals(List.of(), generationsAt);
  }

  @Test
  void norDoesAFailoverThatTheRelayFollows() {
    pass(60, "a");
    pass(5);
    identity = "promoted";
    pass(600);
    assertEquals(List.of(), generationsAt);
  }

  private void pass(int seconds, String... streams) {
    for (int end = second + seconds; second < end; second++) {
      rows += rowsPerSecond;
      standbys.note(identity, List.of(streams), rows, SECONDS.toNanos(second));
      int began = generationsAt.isEmpty() ? -1_000_000 : generationsAt.getLast();
      if (standbys.outdate(Duration.ofSeconds(second - began))) generationsAt.add(second);
    }
  }
}
