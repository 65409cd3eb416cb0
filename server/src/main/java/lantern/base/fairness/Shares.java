package lantern.base.fairness;

import static lantern.base.cluster.Invariants.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Shares out something that parties take and give back. A party is refused once it holds eight
 * times what is left, as switches share their buffers ("dynamic thresholds", Choudhury and Hahne).
 * So the largest is refused first, one alone gets 8/9 of the whole, and there is always room for a
 * party that holds little.
 *
 * <p>Only parties that hold something are remembered. Safe on any thread.
 */
public final class Shares<P> {
  private static final int TIMES_WHAT_IS_LEFT = 8;

  private final long capacity;
  private final Map<P, Long> held = new HashMap<>();
  private long used;

  public Shares(long capacity) {
    this.capacity = capacity;
  }

  /** Whether the party is below its share, so that it may take more. */
  public synchronized boolean admits(P party) {
    return admits(party, 1);
  }

  /**
   * A large party's amount counts before it is taken, or it could use up the room kept for others.
   * A small party's may pass the capacity, so that no size of request is always refused.
   */
  public synchronized boolean admits(P party, long amount) {
    long own = heldBy(party);
    long ahead = own < capacity / TIMES_WHAT_IS_LEFT ? 0 : Math.max(0, amount - 1);
    return admits(own + ahead, capacity - used - ahead);
  }

  /** The rule itself, for those that do their own counting. */
  public static boolean admits(long held, long left) {
    return held / TIMES_WHAT_IS_LEFT < left;
  }

  public synchronized boolean tryTake(P party, long amount) {
    if (!admits(party, amount)) return false;
    add(party, amount);
    return true;
  }

  /** For what is in use already, and so cannot be refused. */
  public synchronized void take(P party, long amount) {
    add(party, amount);
  }

  public synchronized void giveBack(P party, long amount) {
    check(amount <= heldBy(party), "a party gives back only what it took");
    add(party, -amount);
  }

  public synchronized long heldBy(P party) {
    return held.getOrDefault(party, 0L);
  }

  /** Looks at every party. */
  public synchronized Optional<P> largest() {
    return held.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }

  public synchronized long used() {
    return used;
  }

  public long capacity() {
    return capacity;
  }

  private void add(P party, long amount) {
    if (amount == 0) return;
    used += amount;
    held.merge(party, amount, (before, change) -> before + change == 0 ? null : before + change);
  }
}
