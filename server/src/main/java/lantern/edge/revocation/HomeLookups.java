package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Freshness.Standing;
import lantern.edge.delivery.Certainty;
import lantern.edge.revocation.HeadFollowers.Followed;
import lantern.edge.revocation.HeadFollowers.Stage;

/**
 * Reads keys' heads in one home, and says which answers can be believed.
 *
 * <p>A head is raised before its notice is sent, but may be in a lane that arrives later. So a head
 * is followed until all the home's lanes are known to be past the moment when it was first read.
 */
final class HomeLookups {
  /** Two replicas may date one copy this far apart. */
  private static final long SAME_AGE_NANOS = SECONDS.toNanos(1);

  /** In a cut no lane moves, so a lookup that has been open this long only takes room. */
  private static final long IDLE_LOOKUP_NANOS = SECONDS.toNanos(1);

  /** One key's head in this home. */
  final class Lookup {
    /** The key's passes have no answer for this home until it is open. */
    private final boolean isAwaited;

    private final KeyInUse user;
    private final Followed head;
    private long openedNanos;

    /** It was answered from a copy that had gone back, and has yet to catch up. */
    private boolean isStale;

    private Lookup(KeyInUse user, boolean isAwaited) {
      this.user = user;
      this.isAwaited = isAwaited;
      this.head = all.heads.of(Revocation.topicOf(region, user.key), (seq, _) -> take(seq));
    }

    boolean isWorthWaitingFor() {
      return isAwaited && (head.stage() == Stage.FETCHING || isOfAnotherHistory());
    }

    /** One lane may lose its history by itself, and a lookup may be the first to show that. */
    private boolean isOfAnotherHistory() {
      return head.stage() == Stage.OPEN && !coverage.appliesTo(head.epoch());
    }

    boolean leavesUnknown(Region home) {
      return region.equals(home)
          && (isStale || isWorthWaitingFor() || head.stage() == Stage.REFUSED);
    }

    void close() {
      head.close();
      opened.remove(this);
      user.lookups = user.lookups.stream().filter(it -> !it.equals(this)).toList();
    }

    Region home() {
      return region;
    }

    private void take(long before) {
      if (opened.add(this)) {
        openedNanos = all.nowNanos();
        isStale = isSetBack(all.freshness.of(region));
        hasStaleLookups |= isStale;
      }
      all.raise(user, before);
    }
  }

  private final Region region;
  private final HomeCoverage coverage;
  private final Revocations all;
  private final SequencedSet<Lookup> opened = new LinkedHashSet<>();
  private OptionalLong bestAsOfNanos = OptionalLong.empty();
  private boolean hasStaleLookups;

  /** Some whose heads could still rise were closed in a cut, with the copy as of then. */
  private OptionalLong unfinishedAsOfNanos = OptionalLong.empty();

  HomeLookups(Region region, HomeCoverage coverage, Revocations all) {
    this.region = region;
    this.coverage = coverage;
    this.all = all;
  }

  /** The freshest that the copy has ever been here. */
  OptionalLong bestAsOfNanos() {
    return bestAsOfNanos;
  }

  void lookUp(KeyInUse user, boolean isAwaited) {
    for (Lookup earlier : user.lookups) {
      if (!earlier.home().equals(region)) continue;
      if (earlier.isAwaited || !isAwaited) return;
      earlier.close();
    }
    var lookup = new Lookup(user, isAwaited);
    user.lookups = Stream.concat(user.lookups.stream(), Stream.of(lookup)).toList();
    all.meters.lookups.increment();
    lookup.head.open();
  }

  /**
   * Closes those that have no more to tell for now.
   *
   * @param standing read before the heads last took their news
   * @param mayLackNotices if not, a head can be late only if its notice is known or yet to come
   */
  void settle(Standing standing, boolean mayLackNotices) {
    if (standing.asOfNanos().isEmpty() || isSetBack(standing)) return;
    long asOfNanos = standing.asOfNanos().getAsLong();
    if (asOfNanos - bestAsOfNanos.orElse(asOfNanos) >= 0) bestAsOfNanos = standing.asOfNanos();
    if (hasStaleLookups) opened.forEach(lookup -> lookup.isStale = false);
    hasStaleLookups = false;

    while (!opened.isEmpty()) {
      if (opened.getFirst().isWorthWaitingFor()) return;
      long openedNanos = opened.getFirst().openedNanos;
      if (!Certainty.covers(standing, openedNanos)) {
        if (!standing.cutOff() || all.nowNanos() - openedNanos <= IDLE_LOOKUP_NANOS) return;
        if (mayLackNotices && unfinishedAsOfNanos.isEmpty())
          unfinishedAsOfNanos = standing.asOfNanos();
      }
      opened.getFirst().close();
    }
  }

  /** True once, when the copy has moved on since some were closed unfinished. */
  boolean takeNeedToRepeat(Standing standing) {
    boolean isDue =
        unfinishedAsOfNanos.isPresent()
            && Certainty.covers(standing, unfinishedAsOfNanos.getAsLong());
    if (isDue) unfinishedAsOfNanos = OptionalLong.empty();
    return isDue;
  }

  /** A gateway goes back with a replica that was restored, or when it moves to one that lags. */
  private boolean isSetBack(Standing standing) {
    if (bestAsOfNanos.isEmpty()) return false;
    return standing.asOfNanos().isEmpty()
        || bestAsOfNanos.getAsLong() - standing.asOfNanos().getAsLong() > SAME_AGE_NANOS;
  }
}
