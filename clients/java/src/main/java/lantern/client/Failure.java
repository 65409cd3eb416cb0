package lantern.client;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Why an attempt was not acknowledged, in the replica's own terms.
 *
 * @param clock the replica's, if the request came outside its window
 */
record Failure(
    String code,
    String message,
    OptionalLong head,
    Optional<ArrivalWindows.Reading> clock,
    List<String> regions,
    @Nullable String limit)
    implements Result {
  static final String OUTCOME_UNKNOWN = "outcome_unknown";
  private static final Set<String> PASSING =
      Set.of(
          OUTCOME_UNKNOWN,
          "overloaded",
          "home_unreachable",
          "not_ready",
          "unreachable",
          "no_token");

  Failure(String code, String message) {
    this(code, message, OptionalLong.empty());
  }

  Failure(String code, String message, OptionalLong head) {
    this(code, message, head, Optional.empty(), List.of(), null);
  }

  Failure saying(String text) {
    return new Failure(code, text, head, clock, regions, limit);
  }

  /** It fails all of a request's events. Another address may have other keys, or be elsewhere. */
  boolean concernsAddress() {
    return is("unauthorized") || is("wrong_region");
  }

  /** Each process counts a token's limit for itself, so moving on would multiply the limit. */
  boolean movesOn() {
    return !isOfTokensLimit() && (passing() || concernsAddress());
  }

  boolean isOfTokensLimit() {
    return "token".equals(limit);
  }

  boolean is(String code) {
    return this.code.equals(code);
  }

  /** A retry would add to that load. */
  boolean mayBeFromLoad() {
    return is("overloaded") || is(OUTCOME_UNKNOWN);
  }

  /** It says nothing against the event, which is tried again, on another replica. */
  boolean passing() {
    return PASSING.contains(code);
  }
}
