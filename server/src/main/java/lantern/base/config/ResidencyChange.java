package lantern.base.config;

import static java.util.stream.Collectors.joining;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;

/**
 * Which copies of homes a changed config file would delete or add, in regions that stay.
 *
 * @param from the one in force
 */
record ResidencyChange(Topology from, Topology to) {
  List<String> deletions() {
    return to.regions().stream()
        .filter(home -> !regionsLeaving(home).isEmpty())
        .map(
            home ->
                LiveConfig.narrowing(home)
                    + "its events and kept values are deleted in "
                    + regionsLeaving(home).stream().map(Region::name).collect(joining(", "))
                    + ", and clients there are refused")
        .toList();
  }

  List<String> widenings() {
    return to.regions().stream()
        .filter(this::widens)
        .map(
            home ->
                "the residency of %s widens: its events go to %s"
                    .formatted(
                        home,
                        regionsJoining(home).isEmpty()
                            ? "any region that is added later"
                            : regionsJoining(home).stream()
                                .map(Region::name)
                                .collect(joining(", "))))
        .toList();
  }

  /**
   * Lets each region keep what it does now. It gets no other home unless both files allow that.
   *
   * @param regions those of both files
   */
  Residency held(List<Region> regions) {
    return Residency.of(regions, this::takes, this::hasList, this::staysWriteOnly);
  }

  private boolean takes(Region region, Region home) {
    return from.keeps(region, home)
        || (from.residency().allows(region, home) && to.residency().allows(region, home));
  }

  /** A home's first list bars nobody until the order, so until then it has none. */
  private boolean hasList(Region home) {
    return from.residency().hasList(home)
        || (to.residency().hasList(home) && regionsLeaving(home).isEmpty());
  }

  private boolean staysWriteOnly(Region region) {
    if (to.residency().writeOnly().contains(region)) return true;
    boolean leavesToNoEffect = to.homesKeptIn(region).equals(List.of(region));
    return from.residency().writeOnly().contains(region) && !leavesToNoEffect;
  }

  private boolean widens(Region home) {
    return !regionsJoining(home).isEmpty()
        || (from.residency().hasList(home) && !to.residency().hasList(home));
  }

  private List<Region> regionsLeaving(Region home) {
    return to.regions().stream().filter(it -> from.keeps(it, home) && !to.keeps(it, home)).toList();
  }

  /** A list also bars the regions that are yet to come. */
  private List<Region> regionsJoining(Region home) {
    return to.regions().stream()
        .filter(it -> !from.residency().allows(it, home) && to.keeps(it, home))
        .toList();
  }
}
