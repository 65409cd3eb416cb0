package lantern.edge.port.limits;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import lantern.edge.delivery.ErrorCode;

/**
 * Counts each request to publish once. One that is refused unparsed has no count of events, so only
 * requests can say what share fails. Safe on any thread.
 */
public final class RequestResults {
  private final LongAdder stored = new LongAdder();
  private final LongAdder rejected = new LongAdder();
  private final LongAdder failed = new LongAdder();

  /** Whether the fault is Lantern's, and not the caller's. */
  public static boolean isFailure(ErrorCode code) {
    return switch (code) {
      case OVERLOADED, HOME_UNREACHABLE, NOT_READY, OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  public void addStored() {
    stored.increment();
  }

  public void add(ErrorCode code, long requests) {
    (isFailure(code) ? failed : rejected).add(requests);
  }

  public Map<String, Long> read() {
    return Map.of("stored", stored.sum(), "rejected", rejected.sum(), "failed", failed.sum());
  }
}
