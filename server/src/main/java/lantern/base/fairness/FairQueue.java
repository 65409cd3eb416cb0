package lantern.base.fairness;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Serves parties at equal rates, and each party's items in order ("start-time fair queueing", Goyal
 * and others). An item from a party with nothing waiting goes to the front, however long the queue.
 */
public final class FairQueue<P, T> {
  /**
   * An item, and its place in the queue.
   *
   * @param start how much each busy party will have been served when its turn comes
   */
  public record Place<P, T>(P party, T item, long size, long start, long arrival) {}

  private final PriorityQueue<Place<P, T>> places =
      new PriorityQueue<>(
          Comparator.<Place<P, T>>comparingLong(Place::start).thenComparingLong(Place::arrival));

  /** The newest place of each party that has one. */
  private final Map<P, Place<P, T>> newest = new HashMap<>();

  private long served;
  private long arrivals;
  private long size;

  public void add(P party, T item, long itemSize) {
    var before = newest.get(party);
    long start = before == null ? served : Math.max(served, before.start + before.size);
    putBack(new Place<>(party, item, itemSize, start, arrivals++));
  }

  /** Returns an item to the place that it was taken from. */
  public void putBack(Place<P, T> place) {
    places.add(place);
    noteNewest(place);
    size += place.size;
  }

  /** Takes items until one passes either limit. */
  public List<Place<P, T>> take(long maxSize, long maxSizeOfAParty) {
    var taken = new ArrayList<Place<P, T>>();
    long sizeBefore = size;
    while (!places.isEmpty()
        && sizeBefore - size < maxSize
        && (taken.isEmpty() || places.element().start - taken.getFirst().start < maxSizeOfAParty)) {
      taken.add(takeNext());
    }
    return taken;
  }

  /** Whose item is next. Call it only while the queue is not empty. */
  public P nextParty() {
    return places.element().party;
  }

  /** Call it only while the queue is not empty. */
  public T peek() {
    return places.element().item;
  }

  /** Call it only while the queue is not empty. */
  public Place<P, T> takeNext() {
    var next = places.remove();
    served = Math.max(served, next.start);
    forget(next);
    // Time must move, or a stream of parties with one item each would starve another's second.
    if (!newest.containsKey(next.party)) served += next.size / (newest.size() + 1);
    return next;
  }

  /** Takes the chosen items, wherever they are, in the order that they came. */
  public List<T> takeIf(Predicate<T> isChosen) {
    var taken = new ArrayList<Place<P, T>>();
    if (!places.removeIf(place -> isChosen.test(place.item) && taken.add(place))) return List.of();
    taken.forEach(this::forget);
    newest.clear();
    places.forEach(this::noteNewest);
    taken.sort(Comparator.comparingLong(Place::arrival));
    return taken.stream().map(Place::item).toList();
  }

  /** The parties whose last item waits until each busy party has been served this much more. */
  public Set<P> partiesWithOver(long size) {
    return newest.values().stream()
        .filter(last -> last.start + last.size - served > size)
        .map(Place::party)
        .collect(toSet());
  }

  public boolean isEmpty() {
    return places.isEmpty();
  }

  /** Of all the items together. */
  public long size() {
    return size;
  }

  private void noteNewest(Place<P, T> place) {
    newest.merge(place.party, place, (a, b) -> a.arrival > b.arrival ? a : b);
  }

  private void forget(Place<P, T> place) {
    size -= place.size;
    newest.computeIfPresent(place.party, (_, last) -> last.arrival == place.arrival ? null : last);
  }
}
