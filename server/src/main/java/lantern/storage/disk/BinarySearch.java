package lantern.storage.disk;

import java.util.function.IntPredicate;

/** Binary search over anything that has indexes. */
final class BinarySearch {
  private BinarySearch() {}

  /** How many indexes pass a test that holds for a leading run of them and for no others. */
  static int count(int size, IntPredicate passes) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (passes.test(middle)) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
