package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private final Topic topic = Topic.parse("lisbon/a").orElseThrow();

  private Draft resetBy(Writer writer) {
    return Draft.reset(topic, null, OptionalLong.empty()).by(writer);
  }

  /** Logs hold these, so they may never change. */
  @Test
  void theStoredFormIsFixed() {
    var change = Ownership.ofStored(0).after(resetBy(Writer.named("abc")), 1).records(topic);
    assertEquals(0x1_ba78_16bfL, change.getFirst().seq());
    assertEquals(~topic.digestHigh(), change.getFirst().topic().digestHigh());
    assertEquals(topic.digestLow(), change.getFirst().topic().digestLow());
  }

  @Test
  void soIsThatOfAClaim() {
    var claim = Ownership.ofStored(0).afterWrongSeq(resetBy(Writer.named("abc")), 7).records(topic);
    assertEquals(7, claim.getLast().seq());
    assertEquals(~topic.digestHigh() + 0x1_ba78_16bfL, claim.getLast().topic().digestHigh());
    assertEquals(topic.digestLow(), claim.getLast().topic().digestLow());
  }

  @Test
  void aTopicKeepsItsLastOwnerWhenItsNumbersRunOut() {
    var last = new Writer(-1);
    var before = Ownership.ofStored(((1L << 30) - 2) << 32);
    assertTrue(before.admits(resetBy(last)));
    long stored = before.after(resetBy(last), 1).records(topic).getFirst().seq();

    assertEquals((1L << 62) - 1, stored);
    assertTrue(Ownership.ofStored(stored).admits(resetBy(last)));
    assertFalse(Ownership.ofStored(stored).admits(resetBy(Writer.named("another"))));
  }
}
