package lantern.replay;

import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** Queues by key, from which any item can be removed at once. An empty queue is forgotten. */
record Buckets<K, T>(SequencedMap<K, SequencedSet<T>> queues) {
  void add(K key, T item) {
    queues.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(item);
  }

  void remove(K key, T item) {
    var queue = queues.get(key);
    if (queue != null && queue.remove(item) && queue.isEmpty()) queues.remove(key);
  }

  /** The oldest item of the first queue, of which there must be one. */
  T first() {
    return queues.firstEntry().getValue().getFirst();
  }

  int size(K key) {
    var queue = queues.get(key);
    return queue == null ? 0 : queue.size();
  }
}
