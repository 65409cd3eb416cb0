package lantern.node.admin;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import lantern.base.meter.ProjectUsage;
import lantern.base.meter.UsageLedger;
import org.jspecify.annotations.Nullable;

/**
 * A page of {@code /v1/usage}, from one process or from all.
 *
 * @param next the {@code after} of the next page; null on the last
 * @param others what was counted for projects that the table then had no room for
 */
public record UsageView(
    List<ProjectUsage> projects,
    @Nullable String next,
    ProjectUsage others,
    List<Unanswered> unanswered) {
  static final UsageView NONE =
      new UsageView(List.of(), null, new ProjectUsage(UsageLedger.OTHERS, 0, 0, 0, 0), List.of());

  /**
   * Adds up two pages that start at the same name. Each holds all that its process has of the first
   * {@code limit} names, so their sums are whole.
   */
  UsageView plus(UsageView more, int limit) {
    var sums = new TreeMap<String, ProjectUsage>();
    Stream.concat(projects.stream(), more.projects.stream())
        .forEach(it -> sums.merge(it.project(), it, ProjectUsage::plus));
    var first = sums.values().stream().limit(limit).toList();
    boolean goesOn = next != null || more.next != null || sums.size() > limit;
    return new UsageView(
        first, goesOn ? first.getLast().project() : null, others.plus(more.others), List.of());
  }

  UsageView busiest(int count) {
    var first = projects.stream().sorted(ProjectUsage.BUSIEST_FIRST).limit(count).toList();
    return new UsageView(first, null, others, unanswered);
  }

  UsageView lacking(List<Unanswered> processes) {
    return new UsageView(projects, next, others, processes);
  }
}
