package lantern.replication.plan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import lantern.replication.plan.TreeSearch.Lane;
import lantern.replication.plan.TreeSearch.Limit;
import org.junit.jupiter.api.Test;

/** Region 0 is the home, each lane has a rate of 100, and each link takes 50 ms. */
class TreeSearchTest {
  private static final double NOT_FULL = Double.POSITIVE_INFINITY;
  private static final Limit ROOM = new Limit(Double.POSITIVE_INFINITY, NOT_FULL);

  private Limit[][] limits = new Limit[3][3];

  TreeSearchTest() {
    for (var row : limits) Arrays.fill(row, ROOM);
  }

  @Test
  void aFullEgressSendsEachLaneOnce() {
    limits[0][0] = new Limit(400, 0);

    for (int[] tree : improve(4, 0, 0, 0)) {
      assertEquals(1, Arrays.stream(tree).skip(1).filter(parent -> parent == 0).count());
    }
  }

  @Test
  void aChainIsTurnedRoundWhenItsFirstLinkIsFull() {
    limits[0][0] = new Limit(150, 0);
    limits[0][1] = new Limit(20, 0);

    assertArrayEquals(new int[] {0, 2, 0}, improve(1, 0, 0, 1)[0]);
  }

  @Test
  void whatIsNotFullIsLeftAloneHoweverLoaded() {
    limits[0][0] = new Limit(210, NOT_FULL);

    assertArrayEquals(new int[] {0, 0, 0}, improve(1, 0, 0, 0)[0]);
  }

  @Test
  void aLaneTakesTheQuickerWayOnlyIfThatHasRoom() {
    assertArrayEquals(new int[] {0, 0, 0}, improve(1, 0, 0, 1)[0]);

    limits[0][2] = new Limit(120, NOT_FULL);
    assertArrayEquals(new int[] {0, 0, 1}, improve(1, 0, 0, 1)[0]);
  }

  @Test
  void aLoopIsLeftToThePullers() {
    assertArrayEquals(new int[] {0, 2, 1}, improve(1, 0, 2, 1)[0]);
  }

  @Test
  void anyLimitsAmongManyRegionsGiveTrees() {
    var random = new SplittableRandom(1);
    limits = new Limit[12][12];
    for (var row : limits) {
      Arrays.setAll(
          row, _ -> new Limit(random.nextInt(1, 3000), random.nextBoolean() ? 0 : NOT_FULL));
    }

    for (int[] tree : improve(8, new int[12])) {
      for (int region = 0; region < tree.length; region++) {
        int at = region;
        for (int hops = 0; hops < tree.length; hops++) at = tree[at];
        assertTrue(at == 0, Arrays.toString(tree));
      }
    }
  }

  private int[][] improve(int lanes, int... tree) {
    var lane = new Lane(0, 100, tree, true, filled(0), filled(20));
    List<Lane> all = Collections.nCopies(lanes, lane);
    return new TreeSearch(filled(50), limits).improve(all);
  }

  private double[][] filled(double millis) {
    double[][] table = new double[limits.length][limits.length];
    for (var row : table) Arrays.fill(row, millis);
    return table;
  }
}
