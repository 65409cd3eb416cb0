package lantern.lab.dev;

import java.util.List;
import lantern.base.cluster.Region;

/** One-way delays between regions. No detour is quicker than the direct link. */
final class Geography {
  static final String FIVE_REGIONS = "lisbon,virginia,oregon,mumbai,sydney";

  private static final List<String> NAMES = List.of(FIVE_REGIONS.split(",", -1));
  private static final int[][] DELAYS_MS = {
    {0, 50, 75, 95, 200},
    {50, 0, 30, 125, 160},
    {75, 30, 0, 135, 140},
    {95, 125, 135, 0, 120},
    {200, 160, 140, 120, 0},
  };
  private static final int ELSEWHERE_MS = 105;

  private Geography() {}

  static int delayMs(Region a, Region b) {
    int row = NAMES.indexOf(a.name());
    int column = NAMES.indexOf(b.name());
    return row < 0 || column < 0 ? ELSEWHERE_MS : DELAYS_MS[row][column];
  }
}
