package lantern.base.fairness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

final class FairnessTest {
  @Test
  void theLargestIsRefusedWhileASmallOneIsStillServed() {
    var shares = new Shares<String>(900);
    while (shares.admits("flood")) shares.tryTake("flood", 1);
    assertEquals(800, shares.heldBy("flood"));
    assertTrue(shares.tryTake("quiet", 10));
    shares.giveBack("flood", 5);
    assertFalse(shares.admits("flood"));
    shares.giveBack("quiet", 10);
    assertTrue(shares.admits("flood"));
  }

  @Test
  void aStreamOfPartiesWithOneItemEachDoesNotStarveAnothersSecond() {
    var queue = new FairQueue<Integer, String>();
    queue.add(0, "first", 10);
    queue.add(0, "second", 10);
    int turns = 0;
    do {
      queue.add(++turns, "another's", 10);
    } while (!queue.takeNext().item().equals("second") && turns < 100);
    assertTrue(turns < 10, turns + " turns");
  }

  @Test
  void largeAmountsLeaveRoomForOthers() {
    var shares = new Shares<String>(900);
    while (shares.tryTake("flood", 300)) assertTrue(shares.used() <= 800);
    assertTrue(shares.tryTake("quiet", 10));
    assertTrue(shares.tryTake("quiet", 500));
  }

  @Test
  void aHeavyUserStandsOutFromAMillionLightOnesAndIsForgottenInTime() {
    var use = new RecentUse<String>(10, 0);
    for (int i = 0; i < 1_000_000; i++) use.add(i % 10 == 0 ? "flood" : "project-" + i, 1);
    assertTrue(use.of("flood") > 90_000 && use.of("flood") <= 100_000);
    assertTrue(use.of("project-999999") <= 1);
    use.advanceTo(1_000);
    assertEquals(0, use.of("flood"));
  }

  @Test
  void aNewcomerPassesABacklogWhichKeepsItsOrder() {
    var queue = new FairQueue<String, Integer>();
    for (int i = 0; i < 1_000; i++) queue.add("flood", i, 100);
    var abandoned = queue.take(1_000, 200);
    abandoned.forEach(queue::putBack);
    assertEquals(List.of(0, 1), itemsIn(queue.take(1_000, 200)));
    queue.add("quiet", -1, 1);
    queue.add("quiet", -2, 1);
    assertEquals(List.of(-1, -2, 2), itemsIn(queue.take(1_000, 200)));
    assertEquals(List.of(998, 999), queue.takeIf(item -> item >= 998));
    assertEquals(995 * 100, queue.size());
  }

  private static List<Integer> itemsIn(List<FairQueue.Place<String, Integer>> places) {
    return places.stream().map(FairQueue.Place::item).toList();
  }
}
