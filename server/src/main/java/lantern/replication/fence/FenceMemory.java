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
 * @param heirs those that any replica has found at listed addresses, from a home's first order on,
 *     and that have not been replaced since. Replicas tell each other of these too.
 * @param found those that this replica has itself found working, at the addresses in its config
 *     file. The latest comes last. Its order is all that tells an earlier tenure from a later one,
 *     so no clock decides, and no other replica is told.
 * @param places where the voters of those were found
 */
public record FenceMemory(
    List<Sighting> replaced,
    List<Sighting> heirs,
    List<Sighting> found,
    List<Place> places,
    Footing footing) {
  public static final FenceMemory NONE =
      new FenceMemory(List.of(), List.of(), List.of(), List.of(), Footing.FIRM);

  /** Past these, the oldest are forgotten. */
  private static final int TOLD_MAX = 64;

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

  boolean isHeir(long tenure) {
    return heirs.stream().anyMatch(it -> it.tenure() == tenure);
  }

  boolean hasHeir(Region home) {
    return !heirs.isEmpty() && heirOf(home).isPresent();
  }

  Optional<Sighting> heirOf(Region home) {
    return heirs.stream().filter(it -> it.home().equals(home)).findFirst();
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
        replaced, heirs, next.found, Stream.concat(kept, added.stream()).toList(), footing);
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
        heirs,
        Stream.concat(others, Stream.concat(kept, Stream.of(latest))).toList(),
        places,
        footing);
  }

  /**
   * @param own the tenure of this replica's folder, whose end is never forgotten
   */
  FenceMemory replacing(List<Sighting> ended, long own) {
    if (replaced.containsAll(ended)) return this;
    var all = merge(replaced, ended, own);
    var left =
        heirs.stream().filter(it -> all.stream().noneMatch(end -> end.tenure() == it.tenure()));
    return new FenceMemory(all, left.toList(), found, places, footing);
  }

  /**
   * @param own the tenure of this replica's folder, which is never forgotten
   */
  FenceMemory withHeirs(List<Sighting> more, long own) {
    var added =
        more.stream().filter(it -> !heirs.contains(it) && !isReplaced(it.tenure())).toList();
    if (added.isEmpty()) return this;
    return new FenceMemory(replaced, merge(heirs, added, own), found, places, footing);
  }

  private static List<Sighting> merge(List<Sighting> known, List<Sighting> told, long own) {
    return Stream.concat(known.stream(), told.stream())
        .collect(toMap(Sighting::tenure, it -> it, Sighting::mergedWith))
        .values()
        .stream()
        .sorted(
            Comparator.comparing((Sighting it) -> it.tenure() != own).thenComparing(NEWEST_FIRST))
        .limit(TOLD_MAX)
        .toList();
  }

  /** For a folder that has just been found empty, copied or marked. */
  public FenceMemory ofACopy() {
    return with(footing.withCopy(true).withSuspect(false));
  }

  FenceMemory with(Footing next) {
    return next.equals(footing) ? this : new FenceMemory(replaced, heirs, found, places, next);
  }

  /** It then has nothing to tell other replicas, but about that tenure. */
  FenceMemory tellingOnlyOf(long tenure) {
    var own = heirs.stream().filter(it -> it.tenure() == tenure).toList();
    return new FenceMemory(endOf(tenure).stream().toList(), own, found, places, footing);
  }
}
