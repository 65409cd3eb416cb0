package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import lantern.base.seal.SealDesk;
import lantern.base.topic.Freshness;
import org.jspecify.annotations.Nullable;

/** What one session is told of the homes that it follows: their statuses and their seals. */
final class HomeNews {
  private static final long LONGEST_QUIET_NANOS = SECONDS.toNanos(60);

  private final Session session;
  private final Statuses statuses = new Statuses();

  /** Null unless the client takes seals. */
  private @Nullable OwedSeals seals;

  /** Null unless some seal that it came with has yet to be judged. */
  private @Nullable AwaitedVerdicts verdicts;

  HomeNews(Session session) {
    this.session = session;
  }

  /** True for the session's first subscription to that home, which it must then be told of. */
  boolean follow(HomeStanding home) {
    if (!statuses.follow(home)) return false;
    if (seals != null) seals.owe(home.region);
    return true;
  }

  void unfollow(HomeStanding home) {
    statuses.unfollow(home);
  }

  void showSeals(SealDesk desk, List<SealDesk.Shown> shown, Freshness freshness, long nowNanos) {
    seals = new OwedSeals(desk, shown, statuses, nowNanos);
    var awaited = new AwaitedVerdicts(desk, freshness, shown, nowNanos);
    verdicts = awaited.review(session.userName(), nowNanos) ? awaited : null;
  }

  boolean holdsCursorsOf(Region home) {
    return verdicts != null && verdicts.holdsCursorsOf(home);
  }

  /**
   * Returns whether a status or a seal may be worth a write.
   *
   * @param stateChanges see {@link TopicFeeds#stateChanges}
   */
  boolean review(long stateChanges, long nowNanos) {
    boolean hasSeals = seals != null && seals.hasNews(session.userName(), nowNanos);
    boolean wasInDoubt = verdicts != null;
    if (verdicts != null && !verdicts.review(session.userName(), nowNanos)) verdicts = null;
    return hasSeals || wasInDoubt || statuses.hasNews(stateChanges, nowNanos);
  }

  /** Whether there may be something to add to a write that is made anyway. */
  boolean mayOweSeals() {
    return seals != null && seals.mayOwe();
  }

  /** After a review that found nothing, no seal is due before this. */
  long quietUntilNanos(long nowNanos) {
    return seals == null ? nowNanos + LONGEST_QUIET_NANOS : seals.quietUntilNanos(nowNanos);
  }

  /** See {@link Statuses#isRepeatDue}. */
  boolean isRepeatDue(boolean sharesWrite, long nowNanos) {
    return statuses.isRepeatDue(sharesWrite, nowNanos);
  }

  /** See {@link Statuses#tell}. */
  boolean tell(Collection<Subscription> subscriptions, boolean sharesWrite, long nowNanos) {
    Predicate<Region> isInDoubt = verdicts == null ? _ -> false : verdicts::doubts;
    boolean repeats =
        statuses.tell(
            subscriptions,
            session.transitNanos(nowNanos),
            isInDoubt,
            sharesWrite,
            nowNanos,
            session::sendStatus);
    if (seals != null) seals.tell(session.userName(), session::send);
    return repeats;
  }
}
