package lantern.base.access;

import java.util.List;
import java.util.Optional;
import lantern.base.identity.TokenId;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * What a token's holder may do, and until when. A pattern is a topic, {@code *}, or a prefix such
 * as {@code a/b/*}.
 *
 * @param reset topics on which a reset may skip numbers and a publish may name a writer, if {@code
 *     publish} covers them too
 * @param presence topics whose rosters it may join
 * @param info the JSON that rosters show beside its user
 * @param expiresAtEpochMillis {@link Long#MAX_VALUE} for never
 */
public record Grant(
    List<String> subscribe,
    List<String> publish,
    List<String> reset,
    List<String> presence,
    @Nullable String info,
    boolean isAdmin,
    boolean mayRevoke,
    long expiresAtEpochMillis,
    TokenId id,
    TokenLimits limits) {
  public static final int MAX_INFO_BYTES = 128;

  public static final Grant EVERYTHING = everythingUntil(Long.MAX_VALUE);

  public static final Grant NOTHING = new Grant(List.of(), List.of(), false, 0);

  /** A string's object, its array's header and its place in a list. */
  private static final int PATTERN_OVERHEAD_BYTES = 48;

  /** Patterns that take this much are part of a socket's or a request's own cost. */
  private static final int USUAL_BYTES = 1024;

  public Grant {
    subscribe = List.copyOf(subscribe);
    publish = List.copyOf(publish);
    reset = List.copyOf(reset);
    presence = List.copyOf(presence);
  }

  /** A grant with no limits. */
  public Grant(
      List<String> subscribe,
      List<String> publish,
      List<String> reset,
      List<String> presence,
      @Nullable String info,
      boolean isAdmin,
      boolean mayRevoke,
      long expiresAtEpochMillis,
      TokenId id) {
    this(
        subscribe,
        publish,
        reset,
        presence,
        info,
        isAdmin,
        mayRevoke,
        expiresAtEpochMillis,
        id,
        TokenLimits.NONE);
  }

  /** A grant that may neither join nor revoke. */
  public Grant(
      List<String> subscribe,
      List<String> publish,
      List<String> reset,
      boolean isAdmin,
      long expiresAtEpochMillis) {
    this(
        subscribe,
        publish,
        reset,
        List.of(),
        null,
        isAdmin,
        false,
        expiresAtEpochMillis,
        TokenId.NONE);
  }

  /** A grant that may skip no numbers. */
  public Grant(
      List<String> subscribe, List<String> publish, boolean isAdmin, long expiresAtEpochMillis) {
    this(subscribe, publish, List.of(), isAdmin, expiresAtEpochMillis);
  }

  public static Grant everythingUntil(long epochMillis) {
    var all = List.of("*");
    return new Grant(all, all, all, all, null, true, true, epochMillis, TokenId.NONE);
  }

  /** Some topic matches it. Anything else in a token is harmless, and grants nothing. */
  public static boolean isPattern(String text) {
    String example = isWildcard(text) ? text.substring(0, text.length() - 1) + "x" : text;
    return text.equals("*") || Topic.parse(example).isPresent();
  }

  /** The project that all its patterns are in, if there is one. */
  public Optional<String> project() {
    String common = null;
    for (List<String> patterns : List.of(subscribe, publish, presence)) {
      for (String pattern : patterns) {
        int end = pattern.indexOf('/', pattern.indexOf('/') + 1);
        String project = end < 0 ? pattern : pattern.substring(0, end);
        if (isWildcard(project) || (common != null && !common.equals(project)))
          return Optional.empty();
        common = project;
      }
    }
    return Optional.ofNullable(common);
  }

  /** All that a subscriber has to keep. */
  public Grant toSubscribeOnly() {
    return new Grant(
        subscribe,
        List.of(),
        List.of(),
        presence,
        info,
        false,
        false,
        expiresAtEpochMillis,
        id,
        limits);
  }

  /** The most heap that it takes beyond a usual one. Whoever keeps it must count this. */
  public int extraBytes() {
    return Math.max(0, patternBytes() - USUAL_BYTES);
  }

  /** The most heap that a connection takes by keeping it. */
  public int heapBytes() {
    return patternBytes() + (info == null ? 0 : heapBytes(List.of(info))) + id.heapBytes();
  }

  private int patternBytes() {
    return heapBytes(subscribe) + heapBytes(publish) + heapBytes(reset) + heapBytes(presence);
  }

  private static int heapBytes(List<String> patterns) {
    int bytes = 0;
    for (String pattern : patterns) {
      bytes += PATTERN_OVERHEAD_BYTES + pattern.length() * Character.BYTES;
    }
    return bytes;
  }

  public boolean maySubscribe(Topic topic) {
    return covers(subscribe, topic);
  }

  public boolean mayPublish(Topic topic) {
    return covers(publish, topic);
  }

  public boolean mayJoin(Topic topic) {
    return covers(presence, topic);
  }

  public boolean maySkipNumbers(Topic topic) {
    return covers(reset, topic);
  }

  /** A part is judged by its feed's name, so only a pattern that covers all its topics will do. */
  private static boolean covers(List<String> patterns, Topic asked) {
    String topic = asked.isPart() ? Feed.ofPart(asked).name() : asked.name();
    for (String pattern : patterns) {
      boolean covered =
          isWildcard(pattern)
              ? topic.regionMatches(0, pattern, 0, pattern.length() - 1)
              : topic.equals(pattern);
      if (covered) return true;
    }
    return false;
  }

  private static boolean isWildcard(String pattern) {
    return pattern.equals("*") || pattern.endsWith("/*");
  }
}
