package lantern.slices.serve;

import static java.util.concurrent.TimeUnit.DAYS;

import java.util.LinkedHashMap;
import java.util.List;
import lantern.slices.message.Census;

/**
 * The gateways whose links ended while they used this replica. No config file lists gateways, so
 * only this shows that one is missing. Safe on any thread.
 */
public final class Departures {
  static final int MAX_KEPT = 200;
  public static final long KEPT_NANOS = DAYS.toNanos(1);

  /**
   * @param census its last
   */
  public record Departed(String name, Census census, long atNanos) {}

  /** The oldest first. */
  private final LinkedHashMap<String, Departed> byName = new LinkedHashMap<>();

  public synchronized void add(Departed gateway) {
    byName.putLast(gateway.name, gateway);
    if (byName.size() > MAX_KEPT) byName.pollFirstEntry();
  }

  /** Some may have returned since, or have moved to another replica. */
  public synchronized List<Departed> recent(long nowNanos) {
    byName.values().removeIf(gateway -> nowNanos - gateway.atNanos > KEPT_NANOS);
    return List.copyOf(byName.values());
  }
}
