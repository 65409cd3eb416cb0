package lantern.base.meter;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class UsageLedgerTest {
  private static final int BUDGET_BYTES = 1 << 20;

  private final UsageLedger ledger = new UsageLedger(BUDGET_BYTES);

  @Test
  void aMillionProjectsFitTheBudgetAndLeaveTheBusyOnesAndTheTotalExact() {
    var watched = ledger.openSocket("lisbon/watched", 0);
    for (int i = 0; i < 1_000_000; i++) {
      if (i % 100 == 0) ledger.addPublished("lisbon/busy", 7);
      if (i % 2 == 0) ledger.addPublished("lisbon/p" + i, 3);
      else ledger.openSocket("lisbon/p" + i, 0).closeSocket(SECONDS.toNanos(2));
    }
    watched.addDelivered(5);

    var rows = all(SECONDS.toNanos(9));
    assertTrue(rows.size() < BUDGET_BYTES / UsageLedger.ROW_BYTES, rows.size() + " rows");
    assertEquals(new ProjectUsage("lisbon/busy", 10_000, 70_000, 0, 0), rows.get(0));
    assertEquals(new ProjectUsage("lisbon/watched", 0, 0, 5, 9), rows.get(1));
    assertEquals(
        new ProjectUsage("*", 510_000, 1_570_000, 5, 1_000_009),
        rows.stream().reduce(ledger.others(), ProjectUsage::plus));
  }

  @Test
  void socketsCountWhileTheyAreOpen() {
    var row = ledger.openSocket("lisbon/a", SECONDS.toNanos(-10));
    ledger.openSocket("lisbon/a", SECONDS.toNanos(-5));
    assertEquals(15, all(0).getFirst().socketSeconds());
    row.closeSocket(0);
    row.closeSocket(SECONDS.toNanos(1));
    assertEquals(16, all(SECONDS.toNanos(99)).getFirst().socketSeconds());
  }

  private List<ProjectUsage> all(long nowNanos) {
    return ledger.first(Integer.MAX_VALUE, ProjectUsage.BUSIEST_FIRST, _ -> true, nowNanos);
  }
}
