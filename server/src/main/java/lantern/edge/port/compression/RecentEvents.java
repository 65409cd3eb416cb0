package lantern.edge.port.compression;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The large events that a process has lately sent, each with its deflated form. They are found by
 * their bytes, since viewers who replay an event each have a copy of their own. Safe on any thread.
 */
public final class RecentEvents {
  static final class Event {
    final byte[] data;
    final AtomicInteger plainSends = new AtomicInteger();
    private volatile byte @Nullable [] deflated;

    private Event(byte[] data) {
      this.data = data;
    }

    /** Null until some thread has deflated it. */
    byte @Nullable [] deflated() {
      return deflated;
    }

    /** A second thread waits for the first, which takes no longer than doing the work again. */
    synchronized byte[] deflateOnce(UnaryOperator<byte[]> deflater) {
      byte[] known = deflated;
      if (known == null) deflated = known = deflater.apply(data);
      return known;
    }

    /** With room for the deflated form, which is kept only if it is smaller. */
    private long heapBytes() {
      return 2L * data.length;
    }
  }

  /** By checksum, the least recently sent first. */
  private final SequencedMap<Long, Event> events = new LinkedHashMap<>(16, 0.75f, true);

  private final long maxBytes;
  private long bytes;

  public RecentEvents(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  Event of(byte[] data) {
    var checksum = new CRC32C();
    checksum.update(data);
    return findOrAdd(checksum.getValue(), data);
  }

  private synchronized Event findOrAdd(long checksum, byte[] data) {
    Event known = events.get(checksum);
    if (known != null && Arrays.equals(known.data, data)) return known;
    var added = new Event(data);
    events.put(checksum, added);
    bytes += added.heapBytes() - (known == null ? 0 : known.heapBytes());
    while (bytes > maxBytes && events.size() > 1) {
      bytes -= events.pollFirstEntry().getValue().heapBytes();
    }
    return added;
  }
}
