package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Those in the last leader's count of a large room for whom no sender has spoken yet. */
final class InheritedCount {
  /** How many of that count stay until each time. */
  private final NavigableMap<Long, Long> byExpiry = new TreeMap<>();

  private long unheard;

  /**
   * @param lastsSeconds see {@link #encode}
   */
  InheritedCount(long count, List<Long> lastsSeconds, long workedNanos) {
    unheard = count;
    long rest = count;
    for (int i = 1; i + 1 < lastsSeconds.size(); i += 2) {
      byExpiry.put(workedNanos + SECONDS.toNanos(lastsSeconds.get(i)), lastsSeconds.get(i + 1));
      rest -= lastsSeconds.get(i + 1);
    }
    byExpiry.put(workedNanos + SECONDS.toNanos(lastsSeconds.getFirst()), rest);
  }

  /**
   * How many of the unheard stay until each time. Those who are heard are taken to be the ones with
   * the longest to stay, since the others' senders had already fallen silent.
   */
  SortedMap<Long, Long> unheard(long heard, long nowNanos) {
    byExpiry.headMap(nowNanos, true).clear();
    long staying = byExpiry.values().stream().mapToLong(it -> it).sum();
    unheard = Math.clamp(staying - heard, 0, unheard);
    var earliest = new TreeMap<Long, Long>();
    long left = unheard;
    for (var group : byExpiry.entrySet()) {
      if (left > 0) earliest.put(group.getKey(), Math.min(left, group.getValue()));
      left -= group.getValue();
    }
    return earliest;
  }

  /** The longest stay, and then each shorter one with how many have it. */
  static List<Long> encode(NavigableMap<Long, Long> bySeconds) {
    var lasts = new ArrayList<>(List.of(bySeconds.lastKey()));
    bySeconds
        .headMap(bySeconds.lastKey())
        .forEach((seconds, n) -> lasts.addAll(List.of(seconds, n)));
    return lasts;
  }
}
