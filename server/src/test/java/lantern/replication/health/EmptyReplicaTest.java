package lantern.replication.health;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import lantern.KnownBug;
import org.junit.jupiter.api.Test;

class EmptyReplicaTest {
  @Test
  @KnownBug("empty-replica-stays-empty")
  void oneOfFortyGetsHalfItsShareFromABalancerThatTakesTheEmptierOfTwo() {
    var random = new SplittableRandom(1);
    long[] viewers = new long[40];
    Arrays.fill(viewers, 1, 40, 10_250);

    EveningTest.play(viewers, 600, _ -> EveningTest.emptierOfTwo(viewers, random));

    assertTrue(viewers[0] >= 5000, "after 10 minutes it has " + viewers[0] + " viewers");
  }
}
