package lantern.storage.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.log.Entry;

/** The newest entries of a lane, in memory and without a gap. */
final class Tail {
  /** What the heap spends on an entry besides its bytes. It outweighs a no-op entry. */
  private static final int OVERHEAD_BYTES = 128;

  private record Slot(Entry entry, long weightThrough) {}

  private final List<Slot> slots = new ArrayList<>();

  static long weight(Entry entry) {
    return entry.sizeBytes() + (long) OVERHEAD_BYTES;
  }

  /** The leading entries that fit a limit, and at least one if there is any. */
  static List<Entry> upTo(int maxBytes, List<Entry> entries) {
    int count = 0;
    for (long bytes = 0; count < entries.size(); count++) {
      bytes += entries.get(count).sizeBytes();
      if (bytes > maxBytes && count > 0) break;
    }
    return List.copyOf(entries.subList(0, count));
  }

  long firstPosition() {
    return slots.isEmpty() ? 1 : slots.getFirst().entry.position();
  }

  Entry last() {
    return slots.isEmpty() ? Entry.NONE : slots.getLast().entry;
  }

  Optional<Entry> at(long position) {
    boolean isHeld = position >= firstPosition() && position <= last().position();
    return isHeld ? Optional.of(slots.get(indexOf(position)).entry) : Optional.empty();
  }

  /** The held entries of a range, cut as {@link #upTo} does. */
  List<Entry> slice(long fromPosition, long throughPosition, int maxBytes) {
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (int i = indexOf(fromPosition), end = indexOf(throughPosition + 1); i < end; i++) {
      bytes += slots.get(i).entry.sizeBytes();
      if (bytes > maxBytes && !entries.isEmpty()) break;
      entries.add(slots.get(i).entry);
    }
    return entries;
  }

  /** The heap that the held entries of a range take. */
  long weight(long fromPosition, long throughPosition) {
    int from = indexOf(fromPosition);
    int end = indexOf(throughPosition + 1);
    if (from >= end) return 0;
    Slot first = slots.get(from);
    return slots.get(end - 1).weightThrough - first.weightThrough + weight(first.entry);
  }

  /** The position of the newest entry written by a lane time; not a held one if there is none. */
  long positionAsOf(long clockMillis) {
    int count =
        BinarySearch.count(slots.size(), i -> slots.get(i).entry.clockMillis() <= clockMillis);
    return firstPosition() + count - 1;
  }

  /** The oldest position from which the entries weigh no more than a limit. */
  long positionWithin(long maxWeight) {
    long first = firstPosition();
    long last = last().position();
    return first + BinarySearch.count(slots.size(), i -> weight(first + i, last) > maxWeight);
  }

  void add(Entry entry) {
    long before = slots.isEmpty() ? 0 : slots.getLast().weightThrough;
    slots.add(new Slot(entry, before + weight(entry)));
  }

  void dropBefore(long position) {
    slots.subList(0, indexOf(position)).clear();
  }

  void dropAfter(long position) {
    slots.subList(indexOf(position + 1), slots.size()).clear();
  }

  private int indexOf(long position) {
    return Math.clamp(position - firstPosition(), 0, slots.size());
  }
}
