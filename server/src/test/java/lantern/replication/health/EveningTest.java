package lantern.replication.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EveningTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSmallRegionEvensOutWithinAMinute() {
    long[] viewers = {345, 255, 0};
    play(viewers, 60, _ -> random.nextInt(3));
    assertTrue(viewers[2] >= 120, Arrays.toString(viewers));
  }

  @Test
  void smallSurplusesDoNotAddUpToAHalfEmptyReplica() {
    for (int run = 0; run < 200; run++) {
      long[] viewers = {120, 120, 0};
      play(viewers, 120, from -> (from + random.nextInt(1, 3)) % 3);
      assertTrue(viewers[2] >= 55, Arrays.toString(viewers));
    }
  }

  @Test
  void aNewReplicaAmongFortyGetsViewersFromABalancerThatPrefersIt() {
    long[] viewers = new long[40];
    Arrays.fill(viewers, 1, 40, 11_000);
    play(viewers, 300, _ -> 0);
    assertTrue(viewers[0] >= 5500, Arrays.toString(viewers));
  }

  @Test
  void fewAreMovedForABalancerThatSeldomFindsTheEmptyReplica() {
    long[] viewers = new long[40];
    Arrays.fill(viewers, 1, 40, 10_250);
    long moved = play(viewers, 600, _ -> emptierOfTwo(viewers, random));
    assertTrue(moved < 2500, moved + " moved");
  }

  static int emptierOfTwo(long[] viewers, SplittableRandom random) {
    int one = random.nextInt(viewers.length);
    int other = random.nextInt(viewers.length);
    return viewers[one] < viewers[other] ? one : other;
  }

  @Test
  void viewersWhoOnlyComeBackAreSoonLeftAlone() {
    assertEquals(4 * 5 * 50, play(new long[] {9000, 0, 0}, 3600, from -> from));
  }

  @Test
  void nobodyIsMovedInTroubleOrForChoosingThisReplica() {
    var evening = new Evening();
    for (int second = 0; second < 100; second++) {
      var mean = second % 10 == 0 ? OptionalLong.empty() : OptionalLong.of(100);
      assertEquals(0, evening.toSendAway(300, mean, 3));
    }
    evening.toSendAway(0, OptionalLong.empty(), 3);
    for (int second = 0; second < 100; second++)
      assertEquals(0, evening.toSendAway(300, OptionalLong.of(100), 3));
  }

  /** Returns how many were moved, from the end of some trouble. */
  static long play(long[] viewers, int seconds, IntUnaryOperator balancer) {
    var replicas = Stream.generate(Evening::new).limit(viewers.length).toList();
    var mean = OptionalLong.of(Arrays.stream(viewers).sum() / viewers.length);
    long moved = 0;
    for (int second = 0; second <= seconds; second++) {
      for (int i = 0; i < viewers.length; i++) {
        long count =
            replicas
                .get(i)
                .toSendAway(viewers[i], second == 0 ? OptionalLong.empty() : mean, viewers.length);
        moved += count;
        viewers[i] -= count;
        for (; count > 0; count--) viewers[balancer.applyAsInt(i)]++;
      }
    }
    return moved;
  }
}
