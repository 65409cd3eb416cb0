package lantern.replication.fence;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;

/**
 * What a replica keeps on disk about homes' tenures.
 *
 * @param replaced the tenures that an order has ended. Replicas tell each other of these.
 * @param found those that this replica has itself found working, at the addresses in its config
 *     file. The latest comes last. Its order is all that tells an earlier tenure from a later one,
 *     so no clock decides, and no other replica is told.
 * @param places where the voters of those were found
 */
public record FenceMemory(
    List<Sighting> replaced, List<Sighting> found, List<Place> places, Footing footing) {
  public static final FenceMemory NONE =
      new FenceMemory(List.of(), List.of(), List.of(), Footing.FIRM);

  /** Past these, the oldest are forgotten. */
  private static final int REPLACED_MAX = 64;

  private static final int FOUND_MAX_PER_HOME = 8;

  /** One that was never seen working has no date, and may be the newest. */
  private static final Comparator<Sighting> NEWEST_FIRST =
      Comparator.comparing((Sighting it) -> it.epoch().value() != 0)
          .thenComparing(Sighting::epoch, Sighting.BY_DATE.reversed())
          .thenComparingLong(Sighting::tenure);

  Optional<Sighting> endOf(long tenure) {
    return replaced.stream().filter(it -> it.tenure() == tenure).findAny();
  }

  boolean isReplaced(long tenure) {
    return !replaced.isEmpty() && endOf(tenure).isPresent();
  }

  List<Sighting> foundOf(Region home) {
    return found.stream().filter(it -> it.home().equals(home)).toList();
  }

  boolean hasFound(long tenure) {
    return found.stream().anyMatch(it -> it.tenure() == tenure);
  }

  /** The tenure that was last found, unless it has been replaced since. */
  Optional<Sighting> present(Region home) {
    return foundOf(home).reversed().stream().findFirst().filter(it -> !isReplaced(it.tenure()));
  }

  boolean stoodAt(long tenure, String address) {
    return places.stream().anyMatch(it -> it.tenure() == tenure && it.address().equals(address));
  }

  /** A voter keeps its first address, since a later file may be an old one that was put back. */
  FenceMemory finding(Sighting latest, Map<ReplicaId, String> addresses) {
    var next = finding(latest);
    var added =
        latest.machines().stream()
            .filter(id -> addresses.containsKey(id) && !hasPlace(latest.tenure(), id))
            .map(id -> new Place(latest.tenure(), id, requireNonNull(addresses.get(id))))
            .toList();
    if (added.isEmpty() && next.equals(this)) return this;
    var kept =
        places.stream()
            .filter(
                it ->
                    next.hasFound(it.tenure())
                        && (it.tenure() != latest.tenure()
                            || latest.machines().contains(it.voter())));
    return new FenceMemory(
        replaced, next.found, Stream.concat(kept, added.stream()).toList(), footing);
  }

  private boolean hasPlace(long tenure, ReplicaId voter) {
    return places.stream().anyMatch(it -> it.tenure() == tenure && it.voter().equals(voter));
  }

  private FenceMemory finding(Sighting latest) {
    var ofHome = foundOf(latest.home());
    if (!ofHome.isEmpty() && ofHome.getLast().equals(latest)) return this;
    var earlier = ofHome.stream().filter(it -> it.tenure() != latest.tenure()).toList();
    var kept = earlier.stream().skip(Math.max(0, earlier.size() + 1 - FOUND_MAX_PER_HOME));
    var others = found.stream().filter(it -> !it.home().equals(latest.home()));
    return new FenceMemory(
        replaced,
        Stream.concat(others, Stream.concat(kept, Stream.of(latest))).toList(),
        places,
        footing);
  }

  /**
   * @param own the tenure of this replica's folder, whose end is never forgotten
   */
  FenceMemory replacing(List<Sighting> ended, long own) {
    if (replaced.containsAll(ended)) return this;
    var all =
        Stream.concat(replaced.stream(), ended.stream())
            .collect(toMap(Sighting::tenure, it -> it, Sighting::mergedWith))
            .values()
            .stream()
            .sorted(
                Comparator.comparing((Sighting it) -> it.tenure() != own)
                    .thenComparing(NEWEST_FIRST))
            .limit(REPLACED_MAX);
    return new FenceMemory(all.toList(), found, places, footing);
  }

  FenceMemory with(Footing next) {
    return next.equals(footing) ? this : new FenceMemory(replaced, found, places, next);
  }

  FenceMemory withNoEndButThatOf(long tenure) {
    return new FenceMemory(endOf(tenure).stream().toList(), found, places, footing);
  }
}
