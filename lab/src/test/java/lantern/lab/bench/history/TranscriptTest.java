package lantern.lab.bench.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.lab.bench.history.Violation.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TranscriptTest {
  private static final String TOPIC = "lisbon/board";

  private final Transcript history = new Transcript();
  private final Transcript.Reader reader = history.reader("sydney");

  @BeforeEach
  void deliverOneEvent() {
    reader.subscribed(TOPIC, 0);
    history.sent(TOPIC, "a").acknowledged(1);
    reader.event(TOPIC, 1, "a");
  }

  @Test
  void acceptsResumesRefusalsAndEitherFateOfAnUnknownOutcome() {
    history.sent(TOPIC, "refused").refused();
    history.sent(TOPIC, "unknown, and dropped");
    history.sent(TOPIC, "unknown, and stored");
    var late = history.sent(TOPIC, "delivered before its ack");
    reader.subscribed(TOPIC, 1);
    reader.event(TOPIC, 2, "unknown, and stored");
    reader.event(TOPIC, 3, "delivered before its ack");
    late.acknowledged(3);
    late.acknowledged(3);
    assertTrue(history.caughtUp());
    assertFound();
  }

  @Test
  void catchesAGap() {
    history.sent(TOPIC, "b").acknowledged(2);
    history.sent(TOPIC, "c").acknowledged(3);
    reader.event(TOPIC, 3, "c");
    assertFound(Kind.GAP);
  }

  @Test
  void catchesAResumeFromTheWrongPlace() {
    reader.subscribed(TOPIC, 5);
    reader.subscribed(TOPIC, 1);
    assertFound(Kind.GAP, Kind.REPEAT);
  }

  @Test
  void catchesARepeat() {
    reader.event(TOPIC, 1, "a");
    assertFound(Kind.REPEAT);
  }

  @Test
  void catchesALostTailUnlessTheReaderHadLeft() {
    history.sent(TOPIC, "b").acknowledged(2);
    assertFalse(history.caughtUp());
    assertFound(Kind.LOST);
    reader.unsubscribed(TOPIC);
    assertFound();
  }

  @Test
  void catchesChangedData() {
    history.sent(TOPIC, "1.10").acknowledged(2);
    reader.event(TOPIC, 2, "1.1");
    assertFound(Kind.CORRUPT);
  }

  @Test
  void catchesAnAcknowledgedEventOverwritten() {
    history.sent(TOPIC, "b").acknowledged(2);
    history.sent(TOPIC, "c");
    reader.event(TOPIC, 2, "c");
    assertFound(Kind.FORK);
  }

  @Test
  void catchesARetryStoredAgain() {
    reader.event(TOPIC, 2, "a");
    assertFound(Kind.STORED_TWICE);
  }

  @Test
  void catchesARefusedEventWhicheverIsHeardFirst() {
    history.sent(TOPIC, "b").refused();
    reader.event(TOPIC, 2, "b");
    var third = history.sent(TOPIC, "c");
    reader.event(TOPIC, 3, "c");
    third.refused();
    assertFound(Kind.REFUSED_BUT_STORED, Kind.REFUSED_BUT_STORED);
  }

  @Test
  void catchesAPublishThatOvertakesAnAcknowledgedOne() {
    reader.unsubscribed(TOPIC);
    history.sent(TOPIC, "b").acknowledged(3);
    history.sent(TOPIC, "c").acknowledged(2);
    assertFound(Kind.OUT_OF_ORDER);
  }

  @Test
  void catchesAResetOnlyWhereNoneIsAllowed() {
    reader.reset(TOPIC, 4);
    history.allowingResets();
    reader.reset(TOPIC, 9);
    assertFound(Kind.NEEDLESS_RESET);
  }

  @Test
  void catchesAnEventAfterUnsubscribing() {
    reader.unsubscribed(TOPIC);
    history.sent(TOPIC, "b").acknowledged(2);
    reader.event(TOPIC, 2, "b");
    assertFound(Kind.UNASKED);
  }

  @Test
  void refusesEventsThatCannotBeToldApart() {
    assertThrows(IllegalArgumentException.class, () -> history.sent(TOPIC, "a"));
  }

  private void assertFound(Kind... kinds) {
    assertEquals(List.of(kinds), history.violations().stream().map(Violation::kind).toList());
  }
}
