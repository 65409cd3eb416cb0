package lantern.base.config;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Suggests what a mistyped name was meant to be. */
final class Spelling {
  private static final int NEAR_MAX_EDITS = 3;
  private static final int LISTED_MAX_NAMES = 10;

  private Spelling() {}

  static String hint(String typed, List<String> known) {
    var nearestFirst =
        known.stream().sorted(Comparator.comparingInt(name -> edits(typed, name))).toList();
    var near =
        nearestFirst.stream()
            .filter(name -> edits(typed, name) <= Math.min(NEAR_MAX_EDITS, name.length() / 2))
            .toList();
    if (near.size() == 1) return "did you mean " + near.getFirst() + "?";
    return "expected one of "
        + String.join(", ", nearestFirst.subList(0, Math.min(known.size(), LISTED_MAX_NAMES)))
        + (known.size() > LISTED_MAX_NAMES ? ", ..." : "");
  }

  private static int edits(String from, String to) {
    int[] row = IntStream.rangeClosed(0, to.length()).toArray();
    for (int i = 0; i < from.length(); i++) {
      int diagonal = row[0]++;
      for (int j = 0; j < to.length(); j++) {
        int replaced = diagonal + (from.charAt(i) == to.charAt(j) ? 0 : 1);
        diagonal = row[j + 1];
        row[j + 1] = Math.min(replaced, Math.min(row[j], row[j + 1]) + 1);
      }
    }
    return row[to.length()];
  }
}
