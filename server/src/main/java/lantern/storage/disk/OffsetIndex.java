package lantern.storage.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.log.Entry;

/**
 * What is known of a segment without reading it: where each entry starts, the configurations, and
 * samples of the lane's time. It can always be rebuilt from the segment. Any thread.
 */
final class OffsetIndex {
  private static final int SAMPLE_EVERY_MILLIS = 500;

  private record Sample(long clockMillis, long reachedThrough) {}

  private final long firstPosition;
  private final List<Entry> configurations;
  private final List<Sample> samples = new ArrayList<>();

  /** One more than there are entries: the last is where the next would start. */
  private int[] offsets;

  private int count;

  /**
   * @param configurations the one in force before the first entry, if any
   */
  OffsetIndex(long firstPosition, int firstOffset, List<Entry> configurations) {
    this.firstPosition = firstPosition;
    this.offsets = new int[] {firstOffset};
    this.configurations = new ArrayList<>(configurations);
  }

  static OffsetIndex decode(ByteBuffer in) {
    var map = new OffsetIndex(in.getLong(), 0, Envelope.takeCounted(in));
    for (int left = in.getInt(); left > 0; left--) {
      map.samples.add(new Sample(in.getLong(), in.getLong()));
    }
    map.offsets = new int[in.remaining() / Integer.BYTES];
    map.count = map.offsets.length - 1;
    in.asIntBuffer().get(map.offsets);
    return map;
  }

  synchronized ByteBuffer encode() {
    int longs = 1 + 2 * samples.size();
    int ints = 2 + count + 1;
    return Envelope.wrap(
        longs * Long.BYTES + ints * Integer.BYTES + Envelope.sizeBytes(configurations),
        out -> {
          Envelope.put(out.putLong(firstPosition).putInt(configurations.size()), configurations);
          out.putInt(samples.size());
          samples.forEach(it -> out.putLong(it.clockMillis).putLong(it.reachedThrough));
          out.asIntBuffer().put(offsets, 0, count + 1);
        });
  }

  long firstPosition() {
    return firstPosition;
  }

  synchronized long lastPosition() {
    return firstPosition + count - 1;
  }

  /** Where an entry starts. For a position past the last, where the last ends. */
  synchronized int offsetOf(long position) {
    return offsets[Math.clamp(position - firstPosition, 0, count)];
  }

  /** The last position whose entry ends by an offset. */
  synchronized long lastEndingBy(long offset) {
    return firstPosition + BinarySearch.count(count, i -> offsets[i + 1] <= offset) - 1;
  }

  synchronized List<Entry> configurations() {
    return List.copyOf(configurations);
  }

  /** The configuration in force before a position, if there is one. */
  synchronized List<Entry> configurationBefore(long position) {
    return configurations.stream()
        .filter(configuration -> configuration.position() < position)
        .max(Comparator.comparingLong(Entry::position))
        .stream()
        .toList();
  }

  synchronized OptionalLong reachedAsOf(long clockMillis) {
    int old = BinarySearch.count(samples.size(), i -> samples.get(i).clockMillis <= clockMillis);
    return old == 0 ? OptionalLong.empty() : OptionalLong.of(samples.get(old - 1).reachedThrough);
  }

  /** The lane's time since its first entry that could be read. */
  synchronized long ageMillisAt(long clockMillis) {
    return samples.isEmpty() ? 0 : clockMillis - samples.getFirst().clockMillis;
  }

  synchronized void add(Entry entry) {
    if (samples.isEmpty()
        || entry.clockMillis() - samples.getLast().clockMillis >= SAMPLE_EVERY_MILLIS) {
      samples.add(new Sample(entry.clockMillis(), entry.reachedThrough()));
    }
    addIfConfiguration(entry);
    addUnread(entry.sizeBytes());
  }

  /** Adds an entry of which only the size is known. */
  synchronized void addUnread(int sizeBytes) {
    if (count + 1 == offsets.length) offsets = Arrays.copyOf(offsets, count * 5 / 4 + 64);
    offsets[count + 1] = offsets[count] + sizeBytes;
    count++;
  }

  synchronized void addIfConfiguration(Entry entry) {
    if (entry.kind() == Entry.Kind.CONFIGURATION) configurations.add(entry);
  }
}
