package lantern.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LatenessTest {
  private final Lateness path = new Lateness();

  @Test
  void aQuietPathWithNothingToCarryIsNotLate() {
    path.expect(0);
    path.heard(0, 60);

    assertEquals(0, path.nanos(5000));
  }

  @Test
  void aDatagramIsDueOnceItHasTakenAsLongAsTheLast() {
    path.expect(0);
    path.expect(250);
    path.heard(0, 1000);

    assertEquals(0, path.nanos(1250));
    assertEquals(300, path.nanos(1550));
  }

  @Test
  void aLossEndsWithTheNextThatArrives() {
    path.expect(0);
    path.expect(25);
    path.heard(25, 85);

    assertEquals(0, path.nanos(1000));
  }
}
