package lantern.base.config;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;

/**
 * A gateway gets no order. It follows its file as far as its region's replicas have.
 *
 * @param answers what some of them have just said
 * @param isRemoved whether every replica that it uses has dropped a home
 */
record GatewayConfig(
    Region region, Config file, List<PeerConfig> answers, Predicate<Region> isRemoved) {
  ConfigRecord after(ConfigRecord inForce) {
    var record = inForce.isKnown() ? inForce : firstHeard(inForce);
    var from = withOrderedLists(record.config());
    var change = new ConfigChange(from, file);
    // A replica's status names only the homes that it keeps, so it says nothing of the others.
    var unkept =
        change.removedRegions().stream().filter(it -> !from.topology().keeps(region, it)).toList();
    Predicate<Config> hasFollowed =
        it -> unkept.stream().noneMatch(it.topology()::has) && !new ConfigChange(it, file).widens();
    boolean mayFollow =
        change.homesLeaving(region).stream().allMatch(isRemoved)
            && (hasFollowed.test(from)
                || answers.stream().map(PeerConfig::config).anyMatch(hasFollowed));
    return record.with(mayFollow ? file : change.held());
  }

  /** One that started before its replicas took its file on trust, pending changes and all. */
  private ConfigRecord firstHeard(ConfigRecord assumed) {
    var heard = ConfigRecord.inherited(file, region, answers);
    return heard.isKnown() ? heard : assumed;
  }

  /** A home joins or leaves this region by its own order, whatever else is pending. */
  private Config withOrderedLists(Config from) {
    var former = from.residency();
    var regions = from.topology().regions();
    var changed =
        regions.stream()
            .filter(file.topology()::has)
            .filter(home -> former.allows(region, home) ? hasLeft(home) : hasJoined(home))
            .toList();
    if (changed.isEmpty()) return from;
    BiPredicate<Region, Region> allows =
        (it, home) -> former.allows(it, home) != (it.equals(region) && changed.contains(home));
    return from.with(Residency.of(regions, allows, former::hasList, former.writeOnly()::contains));
  }

  private boolean hasLeft(Region home) {
    return !file.residency().allows(region, home) && isRemoved.test(home);
  }

  private boolean hasJoined(Region home) {
    return file.residency().allows(region, home)
        && answers.stream().anyMatch(it -> it.config().topology().keeps(region, home));
  }
}
