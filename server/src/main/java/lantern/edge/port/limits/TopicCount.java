package lantern.edge.port.limits;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One connection's part of the counts that tokens' {@code topics} are held against. Its topics
 * count against the user of its latest token. Those that an earlier user took count against that
 * one too, or two tokens could hold any number by passing connections between them.
 */
public final class TopicCount {
  private final Map<String, Long> byUser;

  /** Null until its first token, and while auth is off. */
  private @Nullable String user;

  private int topics;

  /** For each topic that another user took, that user. Null until there has been one. */
  private @Nullable ArrayDeque<String> takers;

  /**
   * @param byUser of the whole process, and so safe on any thread
   */
  public TopicCount(Map<String, Long> byUser) {
    this.byUser = byUser;
  }

  public @Nullable String user() {
    return user;
  }

  /** Over all its user's connections. */
  public long heldByUser() {
    return user == null ? 0 : byUser.getOrDefault(user, 0L);
  }

  public void passTo(String next) {
    if (user != null && topics > 0 && !next.equals(user)) {
      if (takers == null) takers = new ArrayDeque<>(topics);
      add(user, -takers.size());
      takers.addAll(Collections.nCopies(topics - takers.size(), user));
      takers.removeIf(next::equals);
      add(next, takers.size());
    }
    user = next;
  }

  /** False if its user would then hold more than so many. */
  public boolean tryAdd(long most) {
    if (user != null && add(user, 1) > most) {
      add(user, -1);
      return false;
    }
    topics++;
    return true;
  }

  public void remove() {
    topics--;
    if (user != null) add(user, -1);
    if (takers != null && takers.poll() instanceof String taker) add(taker, -1);
  }

  private long add(String whose, long change) {
    if (change == 0) return 0;
    Long sum = byUser.merge(whose, change, (old, _) -> old + change == 0 ? null : old + change);
    return sum == null ? 0 : sum;
  }
}
