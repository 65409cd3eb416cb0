package lantern.edge.port.limits;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.base.config.HeapPlan;
import lantern.base.fairness.Holdings.Owner;
import org.junit.jupiter.api.Test;

class HeldPagesTest {
  private HeldPages pages = new HeldPages(2 << 20);
  private final List<String> dropped = new ArrayList<>();

  @Test
  void aColleagueGetsOneLargePageFromAUserWhoHoldsAllThree() {
    for (int i = 0; i < 3; i++) assertTrue(tryHoldPage("greedy"));
    assertFalse(tryHoldPage("greedy"));

    assertTrue(tryHoldPage("colleague"));
    assertFalse(tryHoldPage("colleague"));
    assertFalse(tryHoldPage("greedy"));
    assertEquals(List.of("greedy"), dropped);
  }

  @Test
  void aSmallHeapHasRoomForThreeOfAColleaguesPages() {
    pages = new HeldPages(HeapPlan.ofReplica(124 << 20, 4).bytes(HeapPlan.Budget.HISTORY_PAGES));
    for (int i = 0; i < 100; i++) tryHoldPage("greedy");

    for (int i = 0; i < 3; i++) assertTrue(tryHoldPage("colleague"));
  }

  private boolean tryHoldPage(String user) {
    var claim = new HeldPages.Claim(new Owner(user, "lisbon/acme"), () -> dropped.add(user));
    return pages.tryHold(claim, 528 << 10);
  }
}
