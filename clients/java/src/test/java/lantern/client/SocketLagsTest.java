package lantern.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SocketLagsTest {
  @Test
  void theHomeIsLiveAgainOnceAReplayingReaderHasLeft() {
    var lags = new SocketLags();
    var live = new HomeLag("lisbon", "live", OptionalLong.of(5));
    lags.note("first", live);
    lags.note("second", new HomeLag("lisbon", "lagging", OptionalLong.of(5_000)));

    assertEquals(List.of(live), lags.withdraw("second", false));
    assertEquals(
        List.of(new HomeLag("lisbon", "cut_off", OptionalLong.empty())),
        lags.withdraw("first", true));
  }

  @Test
  void alsoIfItsSocketStaysOpenForAnotherHome() {
    var lags = new SocketLags();
    var live = new HomeLag("lisbon", "live", OptionalLong.of(5));
    lags.note("first", live);
    lags.note("second", new HomeLag("lisbon", "lagging", OptionalLong.of(5_000)));
    lags.note("second", new HomeLag("sydney", "live", OptionalLong.of(5)));

    assertEquals(Optional.of(live), lags.leave("second", "lisbon"));
    assertEquals(
        List.of("sydney"), lags.withdraw("second", true).stream().map(HomeLag::home).toList());
  }
}
