package lantern.edge.port.limits;

import java.util.concurrent.atomic.AtomicLong;
import lantern.base.fairness.Shares;
import lantern.base.meter.Usage;
import org.jspecify.annotations.Nullable;

/**
 * Sockets, subscriptions or bytes, shared out so that the user or project that holds most is
 * refused first. Safe on any thread.
 */
public final class Allowance {
  private final long limit;
  private final AtomicLong used = new AtomicLong();
  private final Shares<String> byUser;
  private final Shares<String> byProject;

  Allowance(long limit) {
    this.limit = limit;
    byUser = new Shares<>(limit);
    // A little larger, so that one user cannot use up its own project's share.
    byProject = new Shares<>(limit + limit / 16);
  }

  /**
   * A party is null if it is not known. The total comes last, so that a party past its share does
   * not fill it even for a moment.
   */
  public boolean tryTake(@Nullable String user, @Nullable String project, long amount) {
    if (user != null && !byUser.tryTake(user, amount)) return false;
    if (project != null && !byProject.tryTake(project, amount)) {
      giveBackShares(user, null, amount);
      return false;
    }
    if (used.addAndGet(amount) <= limit) return true;
    giveBack(user, project, amount);
    return false;
  }

  public void giveBack(@Nullable String user, @Nullable String project, long amount) {
    giveBackShares(user, project, amount);
    used.addAndGet(-amount);
  }

  private void giveBackShares(@Nullable String user, @Nullable String project, long amount) {
    if (user != null) byUser.giveBack(user, amount);
    if (project != null) byProject.giveBack(project, amount);
  }

  long used() {
    return used.get();
  }

  public Usage usage(String name) {
    return new Usage(name, used.get(), limit);
  }
}
