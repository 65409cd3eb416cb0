package lantern.storage.replay;

import java.util.HashMap;
import java.util.Map;
import lantern.base.batch.Dictionary;
import org.jspecify.annotations.Nullable;

/**
 * The dictionaries that one thread has met. A lane carries the same one many times, and using one
 * copy for all of those keeps it in the CPU's cache.
 */
final class Dictionaries implements AutoCloseable {
  private static final int MAX_PLACES = 4096;
  private static final int MAX_DISTINCT = 192;

  private record Place(Object history, long position) {}

  private final Map<Place, Dictionary> byPlace = new HashMap<>();
  private final Map<Object, Dictionary> byContents = new HashMap<>();

  @Nullable Dictionary at(Object history, long position) {
    return byPlace.get(new Place(history, position));
  }

  /** Returns the copy to use, which is good until the next call. */
  Dictionary add(Object history, Dictionary found) {
    if (byPlace.size() == MAX_PLACES || byContents.size() == MAX_DISTINCT) close();
    Dictionary shared = byContents.computeIfAbsent(found.contents(), _ -> found);
    byPlace.put(new Place(history, found.position()), shared);
    return shared;
  }

  /** Forgets them all. */
  @Override
  public void close() {
    byContents.values().forEach(Dictionary::close);
    byContents.clear();
    byPlace.clear();
  }
}
