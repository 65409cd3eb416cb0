package lantern.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class HeldSealTest {
  private final HeldSeal seal = new HeldSeal("lisbon");

  @Test
  void asksByTheHomesNameAndThenShowsWhatItWasGivenOnceASecond() {
    assertEquals(Optional.of("lisbon"), seal.toShow(0));

    seal.answered("lisbon", Optional.of("lisbon:A"), 0);

    assertEquals(Optional.empty(), seal.toShow(999));
    assertEquals(Optional.of("lisbon:A"), seal.toShow(1_000));
  }

  @Test
  void keepsItsSealUnlessTheAnswerIsToThatOneAndOfThatHome() {
    seal.answered("lisbon", Optional.of("lisbon:A"), 0);

    seal.answered("lisbon", Optional.of("lisbon:B"), 0);
    seal.answered("lisbon:A", Optional.empty(), 0);
    seal.answered("lisbon:A", Optional.of("sydney:C"), 0);

    assertEquals(Optional.of("lisbon:A"), seal.toShow(1_000));
  }

  @Test
  void aMisspeltHomeIsNotPutInAHeader() {
    assertEquals(Optional.empty(), new HeldSeal("lis\nbon").toShow(0));
  }
}
