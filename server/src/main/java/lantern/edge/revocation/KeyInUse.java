package lantern.edge.revocation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lantern.base.identity.RevocationKey;
import org.jspecify.annotations.Nullable;

/** A {@code sub} or {@code jti} that clients of this thread have shown, and what is known of it. */
final class KeyInUse {
  final RevocationKey key;

  /** The highest among its known revocations. */
  long before;

  /** Each revocation that could void a token of this time or later is known, or being looked up. */
  long coveredFrom = Long.MAX_VALUE;

  /** At most one for each home. It is replaced and never changed. */
  List<HomeLookups.Lookup> lookups = List.of();

  // Nearly every key has one pass, and that takes no set.
  private @Nullable Pass first;
  private @Nullable Set<Pass> others;

  KeyInUse(RevocationKey key) {
    this.key = key;
  }

  void add(Pass pass) {
    if (first == null) {
      first = pass;
      return;
    }
    if (others == null) others = new LinkedHashSet<>(2);
    others.add(pass);
  }

  /** Returns whether any is left. */
  boolean remove(Pass pass) {
    if (pass.equals(first)) first = null;
    else if (others != null && others.remove(pass) && others.isEmpty()) others = null;
    return first != null || others != null;
  }

  /** Takes a revocation, and returns the passes that it voids. */
  List<Pass> raise(long revokedBefore) {
    if (revokedBefore <= before) return List.of();
    before = revokedBefore;
    return voidPasses();
  }

  List<Pass> voidPasses() {
    return passes().stream().filter(Pass::isRevoked).toList();
  }

  List<Pass> passes() {
    var passes = new ArrayList<Pass>(others == null ? List.of() : others);
    if (first != null) passes.add(first);
    return passes;
  }
}
