package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LobbyTest {
  private final List<String> started = new ArrayList<>();
  private final List<String> sentAway = new ArrayList<>();
  private final Lobby<String> lobby = new Lobby<>(2, started::add, sentAway::add, 0);
  private long nowNanos;

  @Test
  void whileStartedSocketsLieUnreadOnlyATrickleStarts() {
    arrive("viewer", 100);
    work(99, true);
    assertEquals(List.of(), started);
    work(1, true);
    assertEquals(List.of("viewer0", "viewer1"), started);
  }

  @Test
  void aPublisherDoesNotWaitBehindViewers() {
    arrive("viewer", 1000);
    arrive("publisher", 1000);
    work(1, false);
    assertEquals(List.of("publisher0", "viewer0"), started);
  }

  @Test
  void aPublisherDoesNotWaitOutAStormThatLooksLikePublishers() {
    arrive("unknown", 5000);
    work(10, false);
    started.clear();
    arrive("publisher", 1);
    work(1, false);
    assertEquals(List.of("unknown10", "publisher0"), started);
  }

  @Test
  void aStormThatWillStartInTimeIsKept() {
    arrive("viewer", 10_000);
    work(5000, false);
    assertEquals(10_000, started.size());
  }

  @Test
  void viewersWhoWouldWaitTooLongAreSentAwayAndNoPublisherIs() {
    arrive("viewer", 1000);
    arrive("publisher", 1000);
    work(1000, true);
    assertEquals(1000 - 10 - 50, sentAway.size());
    assertEquals("viewer999", sentAway.getFirst());
    work(60_000, true);
    assertTrue(lobby.isEmpty());
    assertTrue(sentAway.stream().allMatch(it -> it.startsWith("viewer")));
  }

  private void arrive(String kind, int count) {
    for (int i = 0; i < count; i++) lobby.add(kind + i, kind.equals("viewer"), nowNanos);
  }

  private void work(int millis, boolean isBehind) {
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLISECONDS.toNanos(1);
      lobby.work(isBehind, nowNanos);
    }
  }
}
