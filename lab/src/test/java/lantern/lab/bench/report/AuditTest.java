package lantern.lab.bench.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.workload.Stamp;
import org.junit.jupiter.api.Test;

class AuditTest {
  /** The digest of a topic whose events, from seq 1, have these serials. */
  private static int digest(int... serials) {
    int sum = 0;
    for (int i = 0; i < serials.length; i++) sum += new Stamp(0, serials[i], 0).digest(i + 1);
    return sum;
  }

  private static Marks marks(int seq, int digest) {
    return new Marks(new int[] {0}, new int[] {seq}, new int[] {digest});
  }

  private static List<Kind> judge(Marks acknowledged, Marks held) {
    var audit = new Audit(1, _ -> "lisbon/board");
    var findings = new Measurements();
    audit.acknowledged(acknowledged);
    audit.judge(held, findings);
    return findings.examples().stream().map(Violation::kind).toList();
  }

  @Test
  void acceptsAViewerThatHasWhatWasAcknowledgedOrJoinedLate() {
    assertEquals(List.of(), judge(marks(2, digest(2, 1)), marks(2, digest(2, 1))));
    assertEquals(List.of(), judge(marks(2, digest(2, 1)), marks(2, Audit.PARTIAL)));
  }

  @Test
  void catchesAMissingTailEvenWhenOtherOutcomesAreUnknown() {
    assertEquals(List.of(Kind.LOST), judge(marks(2, digest(1, 2)), marks(1, digest(1))));
    assertEquals(List.of(Kind.LOST), judge(marks(2, Audit.PARTIAL), marks(1, digest(1))));
  }

  @Test
  void catchesGoodEventsUnderOtherNumbers() {
    assertEquals(List.of(Kind.FORK), judge(marks(2, digest(1, 2)), marks(2, digest(2, 1))));
    assertEquals(List.of(Kind.FORK), judge(marks(2, digest(1, 2)), marks(2, digest(1, 1))));
  }

  @Test
  void catchesAnExtraEventUnlessAnOutcomeIsUnknown() {
    Marks held = marks(2, digest(1, 2));
    assertEquals(List.of(Kind.REFUSED_BUT_STORED), judge(marks(1, digest(1)), held));
    assertEquals(List.of(), judge(marks(1, Audit.PARTIAL), held));
  }
}
