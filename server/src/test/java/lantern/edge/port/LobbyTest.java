package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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

  @Test
  void aStormThatFillsTheOthersAsMuchIsKeptHoweverLong() {
    arrive("viewer", 14_000);
    lobby.compareWith(OptionalLong.of(MILLISECONDS.toNanos(6000)));
    work(1000, false);
    assertEquals(MILLISECONDS.toNanos(6000), lobby.waitNanos(nowNanos));
    work(6000, false);
    assertEquals(14_000, started.size());
  }

  @Test
  void aSlowerReplicaKeepsWhatItCanFinishWithTheOthers() {
    arrive("viewer", 14_000);
    lobby.compareWith(OptionalLong.of(MILLISECONDS.toNanos(2000)));
    work(1000, false);
    assertEquals(14_000 - 2000 - 6000, sentAway.size());
    assertEquals(MILLISECONDS.toNanos(6000), lobby.waitNanos(nowNanos), "it still says it is full");
  }

  @Test
  void onceItIsFullANewViewerGoesAtOnceAndANewPublisherStarts() {
    arrive("viewer", 14_000);
    lobby.compareWith(OptionalLong.of(0));
    work(1000, false);
    sentAway.clear();
    arrive("viewer", 10);
    arrive("publisher", 1);
    work(1, false);
    assertTrue(started.contains("publisher0"));
    assertEquals("viewer9", sentAway.getFirst());
  }

  @Test
  void nobodyGoesBeforeTheOthersCanHaveToldOfTheirOwnCrowds() {
    arrive("viewer", 14_000);
    lobby.compareWith(OptionalLong.of(0));
    work(999, false);
    assertEquals(List.of(), sentAway);
  }

  @Test
  void aFewSocketsOutlastAPauseOfTheProcess() {
    arrive("publisher", 30);
    lobby.compareWith(OptionalLong.of(0));
    nowNanos += MILLISECONDS.toNanos(5000);
    work(15, false);
    assertEquals(30, started.size());
  }

  @Test
  void socketsWhoseClientsHaveLeftTakeNoTurn() {
    var picky = new Lobby<String>(2, it -> it.equals("here") && started.add(it), sentAway::add, 0);
    for (int i = 0; i < 100; i++) picky.add("left", true, 0);
    picky.add("here", true, 0);
    picky.work(false, 1);
    assertEquals(List.of("here"), started);
  }

  @Test
  void aViewerThatWouldNotDialAgainStartsNextInstead() {
    var sparing = new Lobby<String>(1, started::add, it -> !it.equals("firefox"), 0);
    for (int i = 0; i < 1000; i++) sparing.add(i == 500 ? "firefox" : "viewer", true, 0);
    sparing.work(false, MILLISECONDS.toNanos(1000));
    sparing.work(false, MILLISECONDS.toNanos(1001));
    assertEquals(List.of("viewer", "firefox"), started);
  }

  @Test
  void fewerStartWhileLiveEventsWaitAndBothLinesStillMove() {
    arrive("viewer", 10);
    arrive("publisher", 10);
    lobby.giveWay(MILLISECONDS.toNanos(400));
    work(2, false);
    assertEquals(List.of("publisher0", "viewer0"), started);
    lobby.giveWay(0);
    work(1, false);
    assertEquals(4, started.size());
  }

  @Test
  void aPortWhoseEventsWaitLeavesNewcomersToReplicasWithRoom() {
    lobby.compareWith(OptionalLong.of(0));
    lobby.giveWay(MILLISECONDS.toNanos(200));
    arrive("viewer", 200);
    work(1000, false);
    assertEquals(10, started.size());
    assertTrue(sentAway.size() > 150, sentAway.size() + " were sent away");
  }

  @Test
  void itKeepsItsPaceWhenTheOthersAreFullToo() {
    lobby.compareWith(OptionalLong.of(MILLISECONDS.toNanos(2000)));
    lobby.giveWay(MILLISECONDS.toNanos(200));
    arrive("viewer", 200);
    work(200, false);
    assertEquals(200, started.size());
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
