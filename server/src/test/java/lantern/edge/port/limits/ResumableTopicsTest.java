package lantern.edge.port.limits;

import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class ResumableTopicsTest {
  private final ResumableTopics resumable = new ResumableTopics();

  @Test
  void aUserMayTakeUpTheSameTopicsInAnyOrderButNeverHoldMore() {
    for (int held = 8; held > 0; held--) resumable.noteLeft("ann", topic(held), held, 99, 0);

    assertEquals(8, resumable.allowed("ann", topic(1), 1));
    assertEquals(0, resumable.allowed("ann", topic(9), 1));
    assertEquals(0, resumable.allowed("bob", topic(1), 1));
  }

  @Test
  void aTopicIsForgottenWithTimeOrForRoom() {
    resumable.noteLeft("ann", topic(1), 8, 99, 0);
    assertEquals(0, resumable.allowed("ann", topic(1), ResumableTopics.LASTS_NANOS));

    for (int i = 0; i < ResumableTopics.MAX_ENTRIES; i++)
      resumable.noteLeft("bob", topic(i), 1, 99, 0);
    assertEquals(0, resumable.allowed("ann", topic(1), 1));
  }

  private static Topic topic(int number) {
    return Topic.parse("lisbon/" + number).orElseThrow();
  }
}
