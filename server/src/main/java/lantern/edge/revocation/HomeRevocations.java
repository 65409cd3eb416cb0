package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.topic.Freshness.Standing;
import lantern.edge.delivery.Certainty;
import lantern.edge.delivery.Delivery;
import lantern.edge.revocation.HeadFollowers.Followed;
import lantern.edge.revocation.HeadFollowers.Stage;
import lantern.edge.revocation.RequestPasses.Use;
import org.jspecify.annotations.Nullable;

/**
 * Follows one home's notices, and makes up for those that it missed by looking up keys' heads.
 *
 * <p>A head is raised before its notice is sent, but may be in a lane that arrives later. So a head
 * is followed until all the home's lanes are known to be past the moment when it was first read.
 */
final class HomeRevocations {
  /** While the copy is further behind than this, the home is asked whether it lacks a notice. */
  private static final long ASK_AFTER_NANOS = SECONDS.toNanos(1);

  /** How long either proof that it lacks none lasts. It leaves time for the home's answer. */
  private static final long PROOF_NANOS = SECONDS.toNanos(3);

  /** After a start or a cut, a process has this long to reach a home, before failing excuses it. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(10);

  /** Two replicas may date one copy this far apart. */
  private static final long SAME_AGE_NANOS = SECONDS.toNanos(1);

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
      return isAwaited && head.stage() == Stage.FETCHING;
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

  /** The highest {@code before} that the home has stored for one claim. */
  private final class Highest {
    final Claim claim;
    long before;

    /** Revocations up to it may have been missed, and that has yet to be acted on. */
    boolean isNews;

    Highest(Claim claim) {
      this.claim = claim;
    }

    void take(long head) {
      before = head;
      isNews |= hasGap;
    }
  }

  private final Region region;
  private final Revocations all;
  private final List<Followed> followed = new ArrayList<>();
  private final List<Highest> highest = Claim.BOTH.stream().map(Highest::new).toList();
  private final SequencedSet<Lookup> opened = new LinkedHashSet<>();
  private final NoticeCount sent;
  private final long startedNanos;
  private long openedNanos;
  private long triesFromNanos;
  private long provenNanos;
  private boolean hasStaleLookups;

  /** The freshest that the copy has ever been here. */
  private OptionalLong bestAsOfNanos = OptionalLong.empty();

  /** The process can answer for its topics, though perhaps from an old disk. */
  private boolean isOpen;

  /** It has proof that it lacks no revocation, from the copy's age or from the home itself. */
  private boolean isCurrent;

  private boolean isReadable;
  private boolean wasReadable;

  /** It has been readable since the process last became ready, so a cut excuses it at once. */
  private boolean ridesOutCuts;

  private boolean wasCutOff;
  private long notices;

  /** Notices were missed, and their heads may still be on the way. */
  private boolean hasGap = true;

  private long gapNanos;

  HomeRevocations(Region region, Revocations all) {
    this.region = region;
    this.all = all;
    this.startedNanos = all.nowNanos();
    this.provenNanos = startedNanos;
    this.sent = new NoticeCount(region, all);
    followed.add(all.heads.of(Revocation.noticesOf(region), this::takeNotice));
    for (Highest one : highest) {
      followed.add(
          all.heads.of(Revocation.highestOf(region, one.claim), (head, _) -> one.take(head)));
    }
    followed.forEach(Followed::open);
  }

  /** A copy that is cut off may be read: it lacks the home's newer events too. */
  boolean isKnownFor(Use use) {
    return isCurrent || (use.takesALaggingCopy() && isReadable && !hasJustHealed());
  }

  /** When it last had proof that it lacked no revocation, or else when it started. */
  long provenNanos() {
    return provenNanos;
  }

  boolean hasBeenKnown() {
    return wasReadable;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** It has forgotten no revocation of a token that was issued in this second or later. */
  long remembersFromSecond() {
    long second = wasReadable ? 0 : Long.MAX_VALUE;
    for (Followed one : followed) second = Math.max(second, one.epoch().second());
    return second;
  }

  /** Whether the copy has had all that the home stored before that second. */
  boolean wasHeardSince(long second) {
    return isCurrent
        || (bestAsOfNanos.isPresent() && all.secondAt(bestAsOfNanos.getAsLong()) >= second);
  }

  boolean voidsOlderTokens() {
    for (Followed one : followed) if (!one.epoch().voidsOlderTokens()) return false;
    return true;
  }

  boolean isWorthWaitingFor() {
    if (isOpen)
      return !wasReadable
          && all.nowNanos() - openedNanos <= CATCH_UP_NANOS + Delivery.TICK.toNanos();
    return followed.stream().anyMatch(it -> it.stage() == Stage.FETCHING);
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

  /** Call it after the heads have taken their news. */
  void actOnGaps() {
    if (!isOpen && followed.stream().anyMatch(it -> it.stage() != Stage.OPEN)) return;
    for (Highest one : highest) {
      if (!one.isNews) continue;
      one.isNews = false;
      all.recent.mayLack(one.claim, one.before);
      for (KeyInUse user : all.keysInUse()) {
        if (user.key.claim() == one.claim && user.coveredFrom < one.before)
          lookUp(user, !isCurrent);
      }
    }
    if (!isOpen) triesFromNanos = openedNanos = all.nowNanos();
    isOpen = true;
  }

  /**
   * @param standing read before the heads last took their news
   */
  void settle(Standing standing) {
    if (isOpen) judge(standing);
    if (!isSetBack(standing)) noteLevel(standing);
    if (!isOpen || (hasGap && !Certainty.covers(standing, gapNanos))) return;
    hasGap = false;
    while (!opened.isEmpty() && Certainty.covers(standing, opened.getFirst().openedNanos)) {
      opened.getFirst().close();
    }
  }

  void noteUnready() {
    triesFromNanos = all.nowNanos();
    isReadable = ridesOutCuts = isCurrent;
  }

  /** The home has left the cluster. */
  void close() {
    followed.forEach(Followed::close);
    for (KeyInUse user : all.keysInUse()) {
      for (Lookup lookup : user.lookups) if (lookup.home().equals(region)) lookup.close();
    }
  }

  /** A gateway goes back with a replica that was restored, or when it moves to one that lags. */
  private boolean isSetBack(Standing standing) {
    if (bestAsOfNanos.isEmpty()) return false;
    return standing.asOfNanos().isEmpty()
        || bestAsOfNanos.getAsLong() - standing.asOfNanos().getAsLong() > SAME_AGE_NANOS;
  }

  private void noteLevel(Standing standing) {
    if (bestAsOfNanos.isEmpty()
        || standing.asOfNanos().orElseThrow() - bestAsOfNanos.getAsLong() > 0)
      bestAsOfNanos = standing.asOfNanos();
    if (hasStaleLookups) opened.forEach(lookup -> lookup.isStale = false);
    hasStaleLookups = false;
  }

  private boolean hasJustHealed() {
    return wasCutOff && !all.freshness.of(region).cutOff();
  }

  private void judge(Standing standing) {
    long nowNanos = all.nowNanos();
    boolean isDated = standing.asOfNanos().isPresent();
    long lagNanos = isDated ? nowNanos - standing.asOfNanos().getAsLong() : Long.MAX_VALUE;
    boolean hasHealed = wasCutOff && !standing.cutOff();
    wasCutOff = standing.cutOff();
    if (hasHealed || lagNanos <= ASK_AFTER_NANOS) sent.forget();
    if (lagNanos > ASK_AFTER_NANOS) sent.ask();

    boolean hasEveryNotice = notices == 0 || !hasGap;
    isCurrent =
        lagNanos <= Math.min(PROOF_NANOS, nowNanos - startedNanos)
            || (hasEveryNotice && sent.isAtMost(notices, nowNanos - PROOF_NANOS))
            || (isDated && !wasCutOff && notices == 0 && sent.isBeforeUpgrade());
    if (isCurrent) provenNanos = nowNanos;
    if (hasHealed) triesFromNanos = nowNanos;
    boolean hasHadTime = (ridesOutCuts && wasCutOff) || nowNanos - triesFromNanos > CATCH_UP_NANOS;
    if (isCurrent) isReadable = true;
    else if (hasHealed || !isDated || sent.isAbove(notices)) isReadable = false;
    else isReadable |= hasHadTime && (standing.cutOff() || sent.hasFailed());
    wasReadable |= isReadable;
    ridesOutCuts |= isReadable;
  }

  private void takeNotice(long head, byte @Nullable [] event) {
    notices = head;
    Optional.ofNullable(event)
        .flatMap(Revocation::inNotice)
        .ifPresentOrElse(all::take, this::noteGap);
  }

  private void noteGap() {
    hasGap = true;
    gapNanos = all.nowNanos();
    highest.forEach(one -> one.isNews = true);
  }
}
