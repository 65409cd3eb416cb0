package lantern.base.access;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a token lets its user take of each process. {@link #UNLIMITED} stands for a limit that it
 * does not set.
 *
 * @param user whose use is counted; see {@link Verdict.Accepted#user}
 * @param bytesPerSecond of published data
 * @param topics subscriptions, watches and rosters at once, over all the user's connections
 */
public record TokenLimits(String user, long eventsPerSecond, long bytesPerSecond, long topics) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final TokenLimits NONE = new TokenLimits("", UNLIMITED, UNLIMITED, UNLIMITED);

  static final String RULE =
      "the token's lantern.limits may have only events_per_s, bytes_per_s and topics, as whole numbers from 0 up";

  private static final List<String> CLAIMS = List.of("events_per_s", "bytes_per_s", "topics");

  public boolean limitsPublishing() {
    return eventsPerSecond != UNLIMITED || bytesPerSecond != UNLIMITED;
  }

  /** Empty if the claim breaks {@link #RULE}. To ignore a misspelt limit would be to lift it. */
  static Optional<TokenLimits> ofClaim(@Nullable Object claim, String user) {
    if (claim == null) return Optional.of(NONE);
    if (!(claim instanceof Map<?, ?> given)
        || !CLAIMS.containsAll(given.keySet())
        || !given.values().stream().allMatch(it -> it == null || isCount(it))) {
      return Optional.empty();
    }
    long[] limits =
        CLAIMS.stream()
            .mapToLong(name -> given.get(name) instanceof Number it ? it.longValue() : UNLIMITED)
            .toArray();
    return Optional.of(new TokenLimits(user, limits[0], limits[1], limits[2]));
  }

  Map<String, Long> toClaim() {
    var claim = new LinkedHashMap<String, Long>();
    long[] limits = {eventsPerSecond, bytesPerSecond, topics};
    for (int i = 0; i < limits.length; i++) {
      if (limits[i] != UNLIMITED) claim.put(CLAIMS.get(i), limits[i]);
    }
    return claim;
  }

  private static boolean isCount(Object value) {
    return value instanceof Number it && it.doubleValue() >= 0 && it.doubleValue() % 1 == 0;
  }
}
