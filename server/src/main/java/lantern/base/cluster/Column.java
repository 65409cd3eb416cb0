package lantern.base.cluster;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The replicas of a region that keep the same share of the other homes' lanes: those whose
 * {@linkplain Topology#columnIndex indexes} match its number, modulo the count.
 *
 * @param count how many columns the region has
 */
public record Column(int number, int count) {
  /** The only column of a small region. */
  public static final Column ALL = new Column(0, 1);

  /** Every count divides this, so a column can split in two with no lane changing hands. */
  public static final int MAX_COUNT = 4;

  public static List<Column> all(int count) {
    return IntStream.range(0, count).mapToObj(number -> new Column(number, count)).toList();
  }

  public boolean keeps(int columnIndex) {
    return columnIndex % count == number;
  }

  @Override
  public String toString() {
    return number + " of " + count;
  }
}
