package lantern.replication.plan;

import java.util.List;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/**
 * What one region tells all the others.
 *
 * @param atNanos when, or a little before, on the clock of whoever holds or sends it
 * @param known the other regions whose link states it has
 * @param plan only if it is the one that plans
 */
record LinkState(
    Region region, long atNanos, Survey survey, List<Region> known, @Nullable RoutePlan plan) {
  LinkState at(long nanos) {
    return new LinkState(region, nanos, survey, known, plan);
  }

  /** Less all that names any other region. */
  LinkState among(List<Region> regions) {
    return new LinkState(
        region,
        atNanos,
        survey.among(regions),
        known.stream().filter(regions::contains).toList(),
        plan == null ? null : plan.among(regions));
  }
}
