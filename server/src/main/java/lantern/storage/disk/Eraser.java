package lantern.storage.disk;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Deletes the segments that no other thread will touch again. Thousands may come at once, as when a
 * hold ends, so it has a thread that no commit waits for. The lock is never held across I/O.
 */
final class Eraser {
  private final Volume volume;
  private final Runnable wake;
  private final NavigableSet<SegmentName> waiting =
      new TreeSet<>(
          comparing(SegmentName::lane)
              .thenComparingLong(SegmentName::generation)
              .thenComparingLong(SegmentName::firstPosition));

  Eraser(Volume volume, Runnable wake) {
    this.volume = volume;
    this.wake = wake;
  }

  synchronized void add(Collection<SegmentName> names) {
    if (waiting.addAll(names)) wake.run();
  }

  /** Whether a power loss could still bring back any of these. */
  synchronized boolean holdsAny(Collection<SegmentName> names) {
    return names.stream().anyMatch(waiting::contains);
  }

  synchronized boolean hasWork() {
    return !waiting.isEmpty();
  }

  /**
   * Deletes the oldest waiting segment of each lane, with one sync for all. It takes no more, or a
   * power loss could bring back an older file and leave a hole after it.
   */
  void eraseOldest() throws IOException {
    List<SegmentName> oldest = oldestOfEachLane();
    Segment.deleteInAnyOrder(volume, oldest);
    synchronized (this) {
      oldest.forEach(waiting::remove);
    }
  }

  private synchronized List<SegmentName> oldestOfEachLane() {
    var oldest = new LinkedHashMap<String, SegmentName>();
    for (SegmentName name : waiting) oldest.putIfAbsent(name.lane(), name);
    return List.copyOf(oldest.values());
  }
}
