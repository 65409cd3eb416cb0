package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/** What one connection was last told about each home that it follows. */
final class Statuses {
  /** Reviews come every half second, so the first one past this is 2 s after the last status. */
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(1501);

  /** From this long after the last, a repeat goes with any other frame, and costs no write. */
  private static final long MAY_REPEAT_NANOS = MILLISECONDS.toNanos(1300);

  /** Where statuses go. */
  interface Listener {
    /**
     * @param isRepeat its home's last status had the same state
     */
    void tell(Frame.Status status, boolean isRepeat);
  }

  private static final class Told {
    final HomeStanding home;
    int subscriptions;
    Frame.@Nullable State state;

    Told(HomeStanding home) {
      this.home = home;
    }
  }

  private final List<Told> homes = new ArrayList<>(1);

  /** All homes repeat together, so that they share a write. */
  private long beatNanos;

  private boolean hasAnyToRepeat;

  /** The count of homes' changes when it was last found to know each home's state, or -1. */
  private long agreedAtChange = -1;

  /** True for the connection's first subscription to that home. */
  boolean follow(HomeStanding home) {
    Told told = find(home);
    if (told == null) {
      told = new Told(home);
      homes.add(told);
      agreedAtChange = -1;
    }
    return ++told.subscriptions == 1;
  }

  void forEachHome(Consumer<Region> action) {
    for (Told told : homes) action.accept(told.home.region);
  }

  void unfollow(HomeStanding home) {
    Told told = find(home);
    if (told != null && --told.subscriptions == 0) homes.remove(told);
  }

  /**
   * Whether a connection with no backlog of its own has something to be told.
   *
   * @param stateChanges see {@link TopicFeeds#stateChanges}
   */
  boolean hasNews(long stateChanges, long nowNanos) {
    if (agreedAtChange != stateChanges) {
      for (Told told : homes) {
        if (told.state != told.home.state()) return true;
      }
      agreedAtChange = stateChanges;
    }
    return isRepeatDue(false, nowNanos);
  }

  /**
   * @param sharesWrite other frames are about to be written
   */
  boolean isRepeatDue(boolean sharesWrite, long nowNanos) {
    return hasAnyToRepeat
        && nowNanos - beatNanos >= (sharesWrite ? MAY_REPEAT_NANOS : REPEAT_NANOS);
  }

  /**
   * Returns whether any home is not live, and so will have to be repeated.
   *
   * @param subscriptions at least those that are behind
   * @param transitNanos how far the client is behind what it has been sent
   * @param isInDoubt the homes that it must not be told are live
   */
  boolean tell(
      Collection<Subscription> subscriptions,
      long transitNanos,
      Predicate<Region> isInDoubt,
      boolean sharesWrite,
      long nowNanos,
      Listener listener) {
    boolean isBeat = !hasAnyToRepeat || isRepeatDue(sharesWrite, nowNanos);
    boolean hasToldAll = true;
    hasAnyToRepeat = false;
    for (Told told : homes) {
      OptionalLong asOfNanos = told.home.asOfNanos();
      if (transitNanos > 0 && asOfNanos.isPresent())
        asOfNanos = OptionalLong.of(asOfNanos.getAsLong() - transitNanos);
      for (Subscription subscription : subscriptions) {
        if (subscription.feed.home != told.home) continue;
        asOfNanos = earlier(asOfNanos, subscription.completeAsOfNanos());
      }
      Frame.Status status = told.home.status(asOfNanos, told.state, nowNanos);
      if (status.state() == Frame.State.LIVE && isInDoubt.test(status.home())) {
        status = new Frame.Status(status.home(), Frame.State.LAGGING, status.lagMillis());
      }
      hasAnyToRepeat |= status.state() != Frame.State.LIVE;
      boolean isRepeat = status.state() == told.state;
      if (isRepeat && told.state == Frame.State.LIVE) continue;
      if (isRepeat && !isBeat) {
        hasToldAll = false;
        continue;
      }
      if (!isRepeat) agreedAtChange = -1;
      told.state = status.state();
      listener.tell(status, isRepeat);
    }
    if (hasToldAll) beatNanos = nowNanos;
    return hasAnyToRepeat;
  }

  /** Empty is earlier than any moment: nothing is known to be complete. */
  private static OptionalLong earlier(OptionalLong one, OptionalLong other) {
    if (one.isEmpty() || other.isEmpty()) return OptionalLong.empty();
    return one.getAsLong() - other.getAsLong() <= 0 ? one : other;
  }

  private @Nullable Told find(HomeStanding home) {
    for (Told told : homes) {
      if (told.home == home) return told;
    }
    return null;
  }
}
