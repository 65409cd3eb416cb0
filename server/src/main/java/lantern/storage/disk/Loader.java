package lantern.storage.disk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import lantern.base.log.Entry;

/** Reads segments for the core, which may not wait, and holds the result until it asks again. */
final class Loader {
  private static final int MIN_BYTES = 256 << 10;
  private static final int MAX_BYTES = 1 << 20;

  /** A request past this is dropped, and made again on a later turn. */
  private static final int MAX_REQUESTS = 256;

  private static final int MAX_AGE_ROUNDS = 20;

  /** Whoever still wants a chunk has asked for it again by then. */
  private static final int UNCLAIMED_ROUNDS = 3;

  private record Request(Segments onDisk, long fromPosition) {}

  private record Asked(int maxBytes, long inRound) {}

  private static final class Chunk {
    final Request request;
    final List<Entry> entries;
    final long weight;
    int ageRounds;
    boolean wasUsed;

    Chunk(Request request, List<Entry> entries) {
      this.request = request;
      this.entries = entries;
      this.weight = entries.stream().mapToLong(Tail::weight).sum();
    }
  }

  private final long limitBytes;
  private final Runnable wakeLoader;
  private final SequencedMap<Request, Asked> requests = new LinkedHashMap<>();
  private final List<Chunk> chunks = new ArrayList<>();

  /** These met damage, and are not tried again until the next round. */
  private final Set<Request> failed = new HashSet<>();

  private long round;

  Loader(long limitBytes, Runnable wakeLoader) {
    this.limitBytes = limitBytes;
    this.wakeLoader = wakeLoader;
  }

  /** The entries, if they have been loaded. If not, they will be. */
  synchronized Optional<List<Entry>> read(Segments onDisk, long fromPosition, int maxBytes) {
    for (Chunk chunk : chunks) {
      long index = fromPosition - chunk.request.fromPosition;
      if (chunk.request.onDisk == onDisk && index >= 0 && index < chunk.entries.size()) {
        chunk.wasUsed = true;
        chunk.ageRounds = 0;
        if (!requests.isEmpty()) wakeLoader.run();
        return Optional.of(
            Tail.upTo(maxBytes, chunk.entries.subList((int) index, chunk.entries.size())));
      }
    }
    var request = new Request(onDisk, fromPosition);
    boolean isAccepted = requests.size() < MAX_REQUESTS && !failed.contains(request);
    if (isAccepted && requests.put(request, new Asked(maxBytes, round)) == null) wakeLoader.run();
    return Optional.empty();
  }

  /** Serves the oldest request that can be served. Returns whether the core has news. */
  boolean load() {
    while (true) {
      Request request;
      int maxBytes;
      synchronized (this) {
        if (requests.isEmpty() || !makeRoom()) return false;
        request = requests.firstEntry().getKey();
        maxBytes = Math.clamp(requests.firstEntry().getValue().maxBytes, MIN_BYTES, MAX_BYTES);
      }
      List<Entry> entries = request.onDisk.read(request.fromPosition, maxBytes);
      synchronized (this) {
        requests.remove(request);
        if (!entries.isEmpty()) return chunks.add(new Chunk(request, entries));
        failed.add(request);
      }
    }
  }

  /** Forgets what nobody has asked for in a while. */
  synchronized void age() {
    round++;
    requests.values().removeIf(asked -> round - asked.inRound > UNCLAIMED_ROUNDS);
    failed.clear();
    chunks.removeIf(chunk -> ++chunk.ageRounds > MAX_AGE_ROUNDS);
    if (!requests.isEmpty()) wakeLoader.run();
  }

  /**
   * A chunk stays until it has been used once, or many readers could starve each other. One whose
   * reader has gone must not hold up the rest.
   */
  private boolean makeRoom() {
    long bytes = chunks.stream().mapToLong(chunk -> chunk.weight).sum();
    for (var each = chunks.iterator(); bytes >= limitBytes && each.hasNext(); ) {
      Chunk chunk = each.next();
      if (!chunk.wasUsed && chunk.ageRounds < UNCLAIMED_ROUNDS) continue;
      bytes -= chunk.weight;
      each.remove();
    }
    return bytes < limitBytes;
  }
}
