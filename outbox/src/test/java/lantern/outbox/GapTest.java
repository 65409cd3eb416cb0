package lantern.outbox;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Several databases hold one board. */
class GapTest {
  private long[] seqs = {};
  private long head;
  private int resets;

  @Test
  void aBoardThatMovesOnStaysWithItsLastDatabase() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      seqs = new long[5];
      head = 0;
      for (int active = 0; active < seqs.length; active++) {
        for (int edits = 1 + random.nextInt(5); edits > 0; edits--) edit(active);
        settle(random, active + 1);
        assertEquals(head, seqs[active], "seed " + seed);
      }
    }
  }

  @Test
  void copiesResetItOnceEachAndTheNextEditHasTheLastWord() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      head = 2L + random.nextInt(9_000);
      seqs = new long[] {head, head - 1, head - 1, 1};
      resets = 0;
      settle(random, 4);
      assertEquals(4, resets, "seed " + seed);
      edit(0);
      settle(random, 4);
      assertEquals(head, seqs[0], "seed " + seed);
    }
  }

  @Test
  void aBoardThatIsEditedWithoutAPauseIsResetOnce() {
    seqs = new long[] {7, 7};
    head = 7;
    for (int edits = 0; edits < 100_000; edits++) {
      edit(0);
      sweep(1);
    }
    assertEquals(1, resets);
  }

  @Test
  void aStrangersNumberIsPassedWhereverItIs() {
    for (long gap = 1; gap < 1L << 47; gap += 1 + gap / 10) {
      assertFalse(new Gap(7, 7 + gap).givesWay());
    }
    long swept = new Gap(7, 8).toPassInSweep() + 1;
    assertFalse(new Gap(swept, swept + 1).givesWay());
    assertTrue(new Gap(swept, new Gap(8, swept).toPassInSweep() + 1).givesWay());
  }

  private void edit(int database) {
    long seq = seqs[database];
    head = seqs[database] = (seq == head ? seq : new Gap(seq, head).toPassForEdit()) + 1;
  }

  private void settle(Random random, int databases) {
    for (int turn = 0; turn < 500; turn++) sweep(random.nextInt(databases));
  }

  private void sweep(int database) {
    var gap = new Gap(seqs[database], head);
    if (gap.seq() == head || gap.givesWay()) return;
    head = seqs[database] = gap.toPassInSweep() + 1;
    resets++;
  }
}
