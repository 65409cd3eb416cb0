package lantern.slices.consume;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.base.cluster.ReplicaId;

/**
 * Whom to dial next for a column's lanes. The config file only hints at who keeps them, so the rest
 * of the region is tried too while keepers are lacking, and each replica's own word corrects it.
 */
final class Candidates {
  // In each, the one that was dialled longest ago is first.
  private final List<ReplicaId> keepers = new ArrayList<>();
  private final List<ReplicaId> others = new ArrayList<>();

  private boolean isOthersTurn = true;

  Candidates(List<ReplicaId> replicas, Predicate<ReplicaId> isPresumed, RandomGenerator random) {
    list(replicas, isPresumed, random);
  }

  void list(List<ReplicaId> replicas, Predicate<ReplicaId> isPresumed, RandomGenerator random) {
    keepers.retainAll(replicas);
    others.retainAll(replicas);
    var added =
        replicas.stream().filter(id -> !keepers.contains(id) && !others.contains(id)).toList();
    if (added.isEmpty()) return;
    added.forEach(id -> (isPresumed.test(id) ? keepers : others).add(id));

    Collections.shuffle(keepers, random);
    Collections.shuffle(others, random);
  }

  /**
   * @param isFree whether a replica is worth a new link
   * @param looksFurther every other try goes to one that is not known to be a keeper
   */
  Optional<ReplicaId> next(Predicate<ReplicaId> isFree, boolean looksFurther) {
    if (!looksFurther) return next(keepers, isFree);
    isOthersTurn = !isOthersTurn;
    return next(isOthersTurn ? others : keepers, isFree)
        .or(() -> next(isOthersTurn ? keepers : others, isFree));
  }

  void note(ReplicaId id, boolean isKeeper) {
    if ((isKeeper ? others : keepers).remove(id)) (isKeeper ? keepers : others).add(id);
  }

  private static Optional<ReplicaId> next(List<ReplicaId> among, Predicate<ReplicaId> isFree) {
    var found = among.stream().filter(isFree).findFirst();
    found.ifPresent(id -> among.add(among.remove(among.indexOf(id))));
    return found;
  }
}
