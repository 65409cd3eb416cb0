package lantern.base.fairness;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Who holds memory that only a client can free, by sending or reading the rest of something.
 * Refusing the greedy is then not enough, since they keep what they have. So this names what to
 * take back: the oldest item of the heaviest owner ("longest queue drop"). It is not thread-safe.
 */
public final class Holdings<T> {
  /** Either is null if it is not known. */
  public record Owner(@Nullable String user, @Nullable String project) {}

  private record Held(Owner owner, long bytes) {}

  private final Map<T, Held> items = new HashMap<>();
  private final Map<Owner, SequencedMap<T, Long>> byOwner = new HashMap<>();
  private final Map<String, Long> byUser = new HashMap<>();
  private final Map<String, Long> byProject = new HashMap<>();
  private long used;

  /** Counts the item as its owner's newest, in place of what it held before. */
  public void put(T item, Owner owner, long bytes) {
    remove(item);
    items.put(item, new Held(owner, bytes));
    byOwner.computeIfAbsent(owner, _ -> new LinkedHashMap<>()).put(item, bytes);
    count(owner, bytes);
  }

  public void remove(T item) {
    if (items.isEmpty() || !(items.remove(item) instanceof Held(Owner owner, long bytes))) return;
    byOwner.computeIfPresent(
        owner, (_, own) -> own.remove(item) != null && own.isEmpty() ? null : own);
    count(owner, -bytes);
  }

  public long used() {
    return used;
  }

  /**
   * The mean of what the owner's user and its project hold. So a user is heavier than a colleague,
   * and spreading over many users, or over many projects, hides only half.
   */
  public long weight(Owner owner) {
    return (byUser.getOrDefault(user(owner), 0L) + byProject.getOrDefault(project(owner), 0L)) / 2;
  }

  /** Looks at every owner. Call it only while something is held. */
  public T victim() {
    return heaviest().getValue().firstEntry().getKey();
  }

  /** The same item, unless giving so many bytes in its place would make the taker the heavier. */
  public Optional<T> victimFor(Owner taker, long bytes) {
    var heaviest = heaviest();
    Owner loser = heaviest.getKey();
    if (loser.equals(taker)) return Optional.empty();
    var oldest = heaviest.getValue().firstEntry();
    // A user or project that they have in common weighs on both alike.
    boolean shareHalf = user(loser).equals(user(taker)) || project(loser).equals(project(taker));
    long shift = (oldest.getValue() + bytes) / (shareHalf ? 2 : 1);
    return weight(loser) - weight(taker) < shift ? Optional.empty() : Optional.of(oldest.getKey());
  }

  private Map.Entry<Owner, SequencedMap<T, Long>> heaviest() {
    return byOwner.entrySet().stream()
        .max(Comparator.comparingLong(each -> weight(each.getKey())))
        .orElseThrow();
  }

  private void count(Owner owner, long bytes) {
    used += bytes;
    byUser.merge(user(owner), bytes, Holdings::sumUnlessZero);
    byProject.merge(project(owner), bytes, Holdings::sumUnlessZero);
  }

  private static @Nullable Long sumUnlessZero(long one, long other) {
    return one + other == 0 ? null : one + other;
  }

  /** What is not known is taken to be the same as what is. */
  private static String user(Owner owner) {
    return owner.user != null ? owner.user : project(owner);
  }

  private static String project(Owner owner) {
    return owner.project != null ? owner.project : requireNonNullElse(owner.user, "");
  }
}
