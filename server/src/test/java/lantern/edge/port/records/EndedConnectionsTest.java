package lantern.edge.port.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.edge.delivery.SessionReport;
import org.junit.jupiter.api.Test;

class EndedConnectionsTest {
  private static final int BUDGET_BYTES = 1 << 20;

  private final EndedConnections ended = new EndedConnections(BUDGET_BYTES);

  @Test
  void aUserWhoReconnectsInALoopPushesOutNobodyElse() {
    end("alice");
    for (int i = 0; i < 100_000; i++) end("loop");
    assertEquals(1, count("alice"));
    assertEquals(EndedConnections.MAX_FOR_EACH_USER, count("loop"));
    assertEquals(List.of(false, true), List.of(mayLackSome("alice"), mayLackSome("loop")));
  }

  @Test
  void theOldestGoPastTheBudget() {
    for (int i = 0; i < 100_000; i++) end("u" + i);
    assertEquals(List.of(0L, 1L, 1L), List.of(count("u0"), count("u99000"), count("u99999")));
    assertTrue(mayLackSome("u0"));
    assertTrue(
        ended.find(new ConnectionQuery(null, null, 1)).mapToLong(ConnectionRecord::heapBytes).sum()
            <= BUDGET_BYTES);
  }

  private void end(String user) {
    var session = new SessionReport(false, 0, List.of(), List.of(), false);
    ended.add(new ConnectionRecord(user, null, null, true, 0, 1, session, Ending.DISCONNECTED));
  }

  private boolean mayLackSome(String user) {
    return ended.select(new ConnectionQuery(user, null, 1)).forgottenNanos().isPresent();
  }

  private long count(String user) {
    return ended.find(new ConnectionQuery(user, null, 1)).count();
  }
}
