package lantern.replication.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class LineageTest {
  @Test
  void theRootOutlastsAnyNumberOfRecoveries() {
    var lineage = Lineage.rootedAt(7);
    var last = Entry.NONE;
    for (int term = 1; term <= 100; term++) {
      lineage = lineage.branching(last, term, new Epoch(1));
      var stamp = new Entry.Stamp(new Epoch(1), term, 0, 0, 0, 0);
      last = last.next(Entry.Kind.CONFIGURATION, stamp, 0, new byte[0]);
    }

    assertEquals(Lineage.rootedAt(7), lineage.root());
    assertEquals(33, lineage.landmarks().size());
    assertTrue(lineage.partsFrom(Lineage.rootedAt(8)));
    assertFalse(lineage.partsFrom(Lineage.rootedAt(7)));
  }
}
