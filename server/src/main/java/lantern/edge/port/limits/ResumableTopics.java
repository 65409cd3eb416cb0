package lantern.edge.port.limits;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * What users' event streams followed until just now. A stream takes a new token only by opening
 * again, and a token with a lower limit must end no subscription. So those topics may be taken up
 * again, for as long as the user holds fewer than before. Safe on any thread.
 */
public final class ResumableTopics {
  /**
   * A client asks again for 10 s, since a proxy may be slow to pass on that a stream has closed.
   */
  static final long LASTS_NANOS = SECONDS.toNanos(15);

  /** Past this the oldest go, and their users are held to their tokens' limits at once. */
  static final int MAX_ENTRIES = 4096;

  /** With no topic, it stands for the user's streams together. */
  private record Key(String user, @Nullable Topic topic) {}

  private record Left(long held, long atNanos) {}

  private final SequencedMap<Key, Left> left = new LinkedHashMap<>();

  /** By user, one for each open stream that has a limit. */
  private final Map<String, List<AtomicLong>> peaks = new ConcurrentHashMap<>();

  /** Raises the peak to the most that any token's own limit lets the user hold from now on. */
  public void track(String user, AtomicLong peak) {
    peaks.compute(
        user,
        (_, known) -> {
          List<AtomicLong> all = known == null ? new ArrayList<>(1) : known;
          all.add(peak);
          return all;
        });
  }

  public void forget(String user, AtomicLong peak) {
    peaks.computeIfPresent(user, (_, all) -> all.remove(peak) && all.isEmpty() ? null : all);
  }

  /**
   * @param held the user's subscriptions, up to the limit of the token that has just taken one
   */
  public void noteTaken(String user, long held) {
    peaks.computeIfPresent(
        user,
        (_, all) -> {
          for (AtomicLong peak : all) if (peak.get() < held) peak.set(held);
          return all;
        });
  }

  /**
   * @param held all the user's subscriptions, this one included
   * @param allowed how many the user could hold with this one when it was taken, or its stream's
   *     peak if that is higher. It returns among no more, so a topic that only a low limit let in
   *     gains nothing from an earlier high one
   */
  public synchronized void noteLeft(
      String user, Topic topic, long held, long allowed, long nowNanos) {
    var all = new Key(user, null);
    long most = Math.max(held, heldLately(all, nowNanos));
    left.putLast(new Key(user, topic), new Left(Math.min(most, allowed), nowNanos));
    left.putLast(all, new Left(most, nowNanos));
    while (left.size() > MAX_ENTRIES) left.pollFirstEntry();
  }

  /** How many subscriptions the user may hold with this one, whatever their token says. */
  public synchronized long allowed(String user, Topic topic, long nowNanos) {
    return heldLately(new Key(user, topic), nowNanos);
  }

  private long heldLately(Key key, long nowNanos) {
    var entry = left.get(key);
    return entry != null && nowNanos - entry.atNanos < LASTS_NANOS ? entry.held : 0;
  }
}
