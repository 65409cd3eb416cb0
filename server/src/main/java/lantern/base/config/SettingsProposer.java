package lantern.base.config;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.ConfigRecord.Basis;
import lantern.base.settings.HomeSettings;
import org.jspecify.annotations.Nullable;

/** What a replica would write in its home's log, if it led the first lane. */
final class SettingsProposer {
  /** An order outlasts an election, but not the command that gave it by much. */
  private static final int ORDER_REVIEWS = 3;

  private final Region home;
  private final AtomicReference<@Nullable Config> arrived = new AtomicReference<>();
  private final Map<ReplicaId, HomeSettings> neighboursWishes = new HashMap<>();

  /** The replicas of other regions that keep this home, by their own records. */
  private final Set<ReplicaId> keepers = new HashSet<>();

  private @Nullable Config orderedFile;
  private @Nullable HomeSettings orderedFrom;
  private int reviewsLeft;

  SettingsProposer(Region home) {
    this.home = home;
  }

  /** Safe on any thread. */
  void order(Config file) {
    arrived.set(file);
  }

  void hear(List<PeerConfig> answers) {
    for (var it : answers) {
      if (it.region().equals(home)) neighboursWishes.put(it.id(), it.wish());
      else if (it.record().isKnown() && it.config().topology().keeps(it.region(), home))
        keepers.add(it.id());
      else keepers.remove(it.id());
    }
  }

  /** Whether an order for that file has come lately. Ask once in each review. */
  boolean isOrdered(Config file) {
    if (arrived.getAndSet(null) instanceof Config next) {
      orderedFile = next;
      orderedFrom = null;
      reviewsLeft = ORDER_REVIEWS;
    }
    if (reviewsLeft == 0) return false;
    reviewsLeft--;
    return file.equals(orderedFile);
  }

  /** An order is spent once the log has changed. */
  boolean isUnspentAt(HomeSettings log) {
    if (orderedFrom == null) orderedFrom = log;
    return log.equals(orderedFrom);
  }

  /**
   * The change that needs no order. It takes most voters' files, so that one old machine undoes no
   * order. The first settings take every voter's record, so that they apply nothing by themselves.
   *
   * @param former what the home's log last said, though that log may have been lost
   */
  Optional<HomeSettings> agreed(PeerConfig self, List<ReplicaId> voters, HomeSettings former) {
    neighboursWishes.keySet().retainAll(self.config().topology().replicas(home));
    var wish = self.wish();
    long agreeing =
        voters.stream()
            .filter(id -> id.equals(self.id()) || wish.equals(neighboursWishes.get(id)))
            .count();
    boolean wouldNarrow =
        self.record().isKnown()
            ? barsAKeeper(wish, self.file())
            : !former.keepers().stream().allMatch(wish::allows);
    boolean isAgreed =
        wish.exist() ? 2 * agreeing > voters.size() : agreeing == voters.size() && !wouldNarrow;
    return Optional.of(wish).filter(_ -> isAgreed && self.record().basis() != Basis.LOST);
  }

  /** Release 0.6.0 widens a list with no order, while this one leaves the same change pending. */
  private boolean barsAKeeper(HomeSettings wish, Config file) {
    return file.replicas().stream()
        .filter(it -> keepers.contains(it.id()))
        .anyMatch(it -> file.residency().allows(it.region(), home) && !wish.allows(it.region()));
  }
}
