package lantern.edge.port.limits;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class ResumableTopicsTest {
  private final ResumableTopics resumable = new ResumableTopics();

  @Test
  void aUserMayTakeUpTheSameTopicsInAnyOrderButNeverHoldMore() {
    for (int held = 8; held > 0; held--) resumable.noteLeft("ann", topic(held), held, 0);

    assertTrue(resumable.allows("ann", topic(1), 7, 1));
    assertFalse(resumable.allows("ann", topic(1), 8, 1));
    assertFalse(resumable.allows("ann", topic(9), 0, 1));
    assertFalse(resumable.allows("bob", topic(1), 0, 1));
  }

  @Test
  void aTopicIsForgottenWithTimeOrForRoom() {
    resumable.noteLeft("ann", topic(1), 8, 0);
    assertFalse(resumable.allows("ann", topic(1), 0, ResumableTopics.LASTS_NANOS));

    for (int i = 0; i < ResumableTopics.MAX_ENTRIES; i++) resumable.noteLeft("bob", topic(i), 1, 0);
    assertFalse(resumable.allows("ann", topic(1), 0, 1));
  }

  private static Topic topic(int number) {
    return Topic.parse("lisbon/" + number).orElseThrow();
  }
}
