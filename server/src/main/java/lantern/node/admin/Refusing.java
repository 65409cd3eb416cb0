package lantern.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import lantern.base.meter.Refusals;
import lantern.base.meter.Refusals.Refused;

/** Puts into words whom a replica or a gateway has been refusing. */
final class Refusing {
  private static final int NAMED_MAX = 3;

  private Refusing() {}

  /**
   * @param refused the most refused first
   */
  static List<String> describe(List<Refused> refused) {
    var byFullHome = new TreeMap<String, List<Refused>>();
    var lines = new ArrayList<String>();
    for (var one : refused) {
      if (one.limit().equals(Refusals.CAPACITY)) {
        byFullHome.computeIfAbsent(one.project().split("/", 2)[0], _ -> new ArrayList<>()).add(one);
      } else if (lines.size() < NAMED_MAX) {
        lines.add(
            "refuses the project %s, at the limit on %s".formatted(one.project(), one.limit()));
      }
    }
    byFullHome.forEach(
        (home, projects) ->
            lines.add(
                "refuses publishes%s: %s is past its capacity".formatted(whose(projects), home)));
    return lines;
  }

  private static String whose(List<Refused> projects) {
    var most = projects.getFirst();
    long all = projects.stream().mapToLong(Refused::count).sum();
    return 2 * most.count() > all ? ", mostly of " + most.project() : " of many projects";
  }
}
