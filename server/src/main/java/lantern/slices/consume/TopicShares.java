package lantern.slices.consume;

import java.util.HashMap;
import java.util.Map;
import lantern.base.fairness.Shares;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a consumer's room for topics, each of which counts against the user who first asked
 * for it, and against its project. A replica knows only digests, so it says how much room it has,
 * and the consumer shares that out too.
 */
final class TopicShares {
  private final long maxTopics;
  private final Map<String, Integer> byUser = new HashMap<>();
  private final Map<String, Integer> byProject = new HashMap<>();
  private long topics;
  private long roomAtSource = Long.MAX_VALUE;

  TopicShares(long maxTopics) {
    this.maxTopics = maxTopics;
  }

  void noteRoomAtSource(long moreTopics) {
    roomAtSource = moreTopics;
  }

  /** Whoever has next to none may always ask the source, whose word on its room may be old. */
  boolean tryTake(@Nullable String user, String project) {
    long left = Math.min(maxTopics - topics, Math.max(1, roomAtSource));
    // A project gets a little more, so that one user cannot use up its own project's share.
    long ofProject = byProject.getOrDefault(project, 0);
    if (!Shares.admits(ofProject / 2, left)) return false;
    if (!Shares.admits(user == null ? ofProject : byUser.getOrDefault(user, 0), left)) return false;
    roomAtSource--;
    count(user, project, 1);
    return true;
  }

  void giveBack(@Nullable String user, String project) {
    count(user, project, -1);
  }

  private void count(@Nullable String user, String project, int more) {
    topics += more;
    byProject.merge(project, more, TopicShares::sumUnlessZero);
    if (user != null) byUser.merge(user, more, TopicShares::sumUnlessZero);
  }

  private static @Nullable Integer sumUnlessZero(int one, int other) {
    return one + other == 0 ? null : one + other;
  }
}
