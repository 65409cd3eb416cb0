package lantern.edge.port;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.KnownBug;
import org.junit.jupiter.api.Test;

/** Under TLS, only browsers can be told from publishers, so a proxy's viewers cannot. */
class UntoldSocketsTest {
  /** Those that were started, or sent to try another replica. */
  private final List<String> served = new ArrayList<>();

  private final Lobby<String> lobby = new Lobby<>(2, served::add, served::add, 0);

  UntoldSocketsTest() {
    lobby.compareWith(OptionalLong.of(0));
  }

  @Test
  void aPublisherThatDialsInTheMidstOfAStormStartsWithinASecond() {
    assertAPublisherInAStormStartsWithinASecond();
  }

  @Test
  @KnownBug("publisher-waits-inside-a-storm")
  void alsoIfEveryReplicaHasSuchAStorm() {
    lobby.compareWith(OptionalLong.of(ofSeconds(5).toNanos()));

    assertAPublisherInAStormStartsWithinASecond();
  }

  private void assertAPublisherInAStormStartsWithinASecond() {
    arrive("viewer", 5000);
    arrive("publisher", 1);
    arrive("viewer", 5000);

    work(1000, false);

    assertTrue(served.contains("publisher"), "it still waits, after " + served.size() + " viewers");
  }

  @Test
  void aStarvedThreadStartsOrSendsAwayEveryViewerBeforeItsPageGivesUp() {
    arrive("viewer", 1000);

    work(10_000, true);

    assertEquals(1000, served.size());
  }

  private void arrive(String kind, int count) {
    for (int i = 0; i < count; i++) lobby.add(kind, false, 0);
  }

  private void work(int millis, boolean isBehind) {
    for (int at = 1; at <= millis; at++) lobby.work(isBehind, MILLISECONDS.toNanos(at));
  }
}
