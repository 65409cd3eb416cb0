package lantern.gateway;

import lantern.fairness.Shares;
import org.jspecify.annotations.Nullable;

/**
 * Sockets or subscriptions, shared out one at a time, so that the user or project that holds most
 * is refused first. Safe on any thread.
 */
final class Allowance {
  private final Quota total;
  private final Shares<String> byUser;
  private final Shares<String> byProject;

  Allowance(long limit) {
    total = new Quota(limit);
    byUser = new Shares<>(limit);
    // A little larger, so that one user cannot use up its own project's share.
    byProject = new Shares<>(limit + limit / 16);
  }

  /** A party is null if it is not known. */
  boolean tryTake(@Nullable String user, @Nullable String project) {
    if (!total.tryTake(1)) return false;
    if (user != null && !byUser.tryTake(user, 1)) {
      giveBack(null, null);
      return false;
    }
    if (project != null && !byProject.tryTake(project, 1)) {
      giveBack(user, null);
      return false;
    }
    return true;
  }

  void giveBack(@Nullable String user, @Nullable String project) {
    total.giveBack(1);
    if (user != null) byUser.giveBack(user, 1);
    if (project != null) byProject.giveBack(project, 1);
  }

  Quota total() {
    return total;
  }
}
