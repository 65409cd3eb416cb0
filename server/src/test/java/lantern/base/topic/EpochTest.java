package lantern.base.topic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.OutsideFaultModel;
import org.junit.jupiter.api.Test;

class EpochTest {
  private static final Topic ONE = Topic.parse("lisbon/one").orElseThrow();
  private static final Topic TWO = Topic.parse("lisbon/two").orElseThrow();
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final Epoch DATED = Epoch.dated(NOW_MILLIS, Long.MAX_VALUE);
  private static final Epoch UNDATED = new Epoch(Long.MAX_VALUE - 1);

  @Test
  void eachTopicHasItsOwnNameForAnEpoch() {
    assertEquals(DATED, DATED.renamedFor(ONE).renamedFor(ONE));
    assertNotEquals(DATED, DATED.renamedFor(ONE).renamedFor(TWO));
  }

  @Test
  void theLastReleasesCursorsStayGood() {
    assertEquals(UNDATED, UNDATED.renamedFor(ONE));
  }

  @Test
  @OutsideFaultModel("old-epoch-takes-other-topics-cursor")
  void butOnlyOnTheirOwnTopic() {
    assertNotEquals(UNDATED, UNDATED.renamedFor(ONE).renamedFor(TWO));
  }

  @Test
  void onlyALaterSecondMakesAnEpochSeemLater() {
    assertTrue(Epoch.dated(NOW_MILLIS + 1000, 0).isLikelyLaterThan(DATED));
    assertFalse(DATED.isLikelyLaterThan(Epoch.dated(NOW_MILLIS, 0)));
    assertTrue(DATED.isLikelyLaterThan(UNDATED));
    assertFalse(UNDATED.isLikelyLaterThan(new Epoch(1)));
  }

  @Test
  void aDateThatIsYetToComeShows() {
    assertFalse(DATED.isDatedAfter(NOW_MILLIS));
    assertTrue(DATED.isDatedAfter(NOW_MILLIS - 1000));
  }
}
