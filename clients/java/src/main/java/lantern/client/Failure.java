package lantern.client;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Why an attempt was not acknowledged, in the replica's own terms.
 *
 * @param clock the replica's, if the request came outside its window
 */
record Failure(
    String code, String message, OptionalLong head, Optional<ArrivalWindows.Reading> clock)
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
    this(code, message, head, Optional.empty());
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
