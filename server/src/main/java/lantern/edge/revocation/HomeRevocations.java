package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Cursor;
import lantern.base.topic.Freshness.Standing;
import lantern.edge.delivery.Certainty;
import lantern.edge.delivery.Delivery;
import lantern.edge.revocation.HeadFollowers.Followed;
import lantern.edge.revocation.HeadFollowers.Stage;
import lantern.edge.revocation.RequestPasses.Use;
import org.jspecify.annotations.Nullable;

/** Follows one home's notices, and makes up for those that it missed by looking up keys' heads. */
final class HomeRevocations {
  /** While the copy is further behind than this, the home is asked whether it lacks a notice. */
  private static final long ASK_AFTER_NANOS = SECONDS.toNanos(1);

  /** How long either proof that it lacks none lasts. It leaves time for the home's answer. */
  private static final long PROOF_NANOS = SECONDS.toNanos(3);

  /** After a start or a cut, a process has this long to reach a home, before failing excuses it. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(10);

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
  private final HomeLookups lookups;
  private final HomeCoverage coverage;
  private final MissingNotices missing;
  private final long startedNanos;
  private long openedNanos;
  private long triesFromNanos;
  private boolean hadBoundedLag;

  /** The process can answer for its topics, though perhaps from an old disk. */
  private boolean isOpen;

  /** It has proof that it lacks no revocation, from the copy's age or from the home itself. */
  private boolean isCurrent;

  private boolean isReadable;
  private boolean wasReadable;

  /** It has been readable since the process last became ready, so a cut excuses it at once. */
  private boolean ridesOutCuts;

  private boolean wasCutOff;
  private boolean wasWhole;
  private long notices;

  /** Notices were missed, and their heads may still be on the way. */
  private boolean hasGap = true;

  private long gapNanos;

  HomeRevocations(Region region, Revocations all) {
    this.region = region;
    this.all = all;
    this.startedNanos = all.nowNanos();
    this.coverage = new HomeCoverage(region, all.topology, all.heads);
    this.lookups = new HomeLookups(region, coverage, all);
    this.missing = new MissingNotices(region, all);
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

  /** Whether its lag bounds the revocations that it may lack, so that subscriptions may go on. */
  boolean hasBoundedLag() {
    var bestAsOfNanos = lookups.bestAsOfNanos();
    return isCurrent
        || (bestAsOfNanos.isPresent() && all.nowNanos() - bestAsOfNanos.getAsLong() <= PROOF_NANOS)
        || all.freshness.of(region).asOfNanos().isPresent();
  }

  /** True once, each time that {@link #hasBoundedLag} ceases to hold. */
  boolean takeLossOfBound() {
    boolean had = hadBoundedLag;
    hadBoundedLag = hasBoundedLag();
    boolean isLost = had && !hadBoundedLag;
    // Nothing would end a subscription that opened between now and the next tick.
    if (isLost) isReadable = false;
    return isLost;
  }

  boolean hasBeenKnown() {
    return wasReadable;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** It has forgotten no revocation of a token that was issued in this second or later. */
  long remembersFromSecond() {
    return wasReadable ? coverage.coverage().fromSecond() : Long.MAX_VALUE;
  }

  HomeCoverage coverage() {
    return coverage;
  }

  /** Whether the copy has had all that the home stored before that second. */
  boolean wasHeardSince(long second) {
    var bestAsOfNanos = lookups.bestAsOfNanos();
    return isCurrent
        || (bestAsOfNanos.isPresent() && all.secondAt(bestAsOfNanos.getAsLong()) >= second);
  }

  boolean voidsOlderTokens() {
    return coverage.coverage().voidsOlder();
  }

  boolean isWorthWaitingFor() {
    if (isOpen)
      return !wasReadable
          && all.nowNanos() - openedNanos <= CATCH_UP_NANOS + Delivery.TICK.toNanos();
    return followed.stream().anyMatch(it -> it.stage() == Stage.FETCHING);
  }

  void lookUp(KeyInUse user, boolean isAwaited) {
    lookups.lookUp(user, isAwaited);
  }

  /** Call it after the heads have taken their news. */
  void actOnGaps() {
    if (!isOpen && followed.stream().anyMatch(it -> it.stage() != Stage.OPEN)) return;
    // A head that the home has taken back from its own register comes with no notice.
    boolean hasJustCopied = coverage.isWhole() && !wasWhole;
    wasWhole = coverage.isWhole();
    if (hasJustCopied) noteGap();
    for (Highest one : highest) {
      if (!one.isNews) continue;
      one.isNews = false;
      all.recent.mayLack(one.claim, one.before);
      for (KeyInUse user : all.keysInUse()) {
        if (user.key.claim() == one.claim && user.coveredFrom < one.before)
          lookUp(user, !isCurrent || hasJustCopied);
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
    if (isOpen && Certainty.covers(standing, gapNanos)) hasGap = false;
    if (lookups.takeNeedToRepeat(standing)) highest.forEach(one -> one.isNews = true);
    lookups.settle(standing, hasGap || all.recent.hasOverflowed());
  }

  void noteUnready() {
    triesFromNanos = all.nowNanos();
    isReadable = ridesOutCuts = isCurrent;
  }

  /** The home has left the cluster. */
  void close() {
    followed.forEach(Followed::close);
    coverage.close();
    for (KeyInUse user : all.keysInUse()) {
      for (var lookup : user.lookups) if (lookup.home().equals(region)) lookup.close();
    }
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
    if (hasHealed || lagNanos <= ASK_AFTER_NANOS) missing.forget();
    if (lagNanos > ASK_AFTER_NANOS) missing.ask();

    boolean hasEveryNotice = notices == 0 || !hasGap;
    isCurrent =
        lagNanos <= Math.min(PROOF_NANOS, nowNanos - startedNanos)
            || (hasEveryNotice && missing.areNoneSince(nowNanos - PROOF_NANOS));
    if (hasHealed) triesFromNanos = nowNanos;
    boolean hasHadTime = (ridesOutCuts && wasCutOff) || nowNanos - triesFromNanos > CATCH_UP_NANOS;
    if (isCurrent) isReadable = true;
    else if (hasHealed || !isDated || missing.areSome()) isReadable = false;
    else isReadable |= hasHadTime && (standing.cutOff() || missing.hasFailed());
    wasReadable |= isReadable;
    ridesOutCuts |= isReadable;
  }

  private void takeNotice(long head, byte @Nullable [] event) {
    notices = head;
    missing.noteCopy(new Cursor(followed.getFirst().epoch(), head));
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
