package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import lantern.base.presence.MemberNote.Member;

/** Those in the last leader's count of a large room for whom no sender has spoken yet. */
final class InheritedCount {
  /** How many of that count stay until each time. */
  private final NavigableMap<Long, Long> byExpiry = new TreeMap<>();

  private final long workedNanos;

  /** How many of that count have a sender. Empty while the leader is still listening. */
  private OptionalLong heard = OptionalLong.empty();

  /**
   * @param lastsSeconds see {@link #encode}
   */
  InheritedCount(long count, List<Long> lastsSeconds, long workedNanos) {
    this.workedNanos = workedNanos;
    long rest = count;
    for (int i = 1; i + 1 < lastsSeconds.size(); i += 2) {
      byExpiry.put(workedNanos + SECONDS.toNanos(lastsSeconds.get(i)), lastsSeconds.get(i + 1));
      rest -= lastsSeconds.get(i + 1);
    }
    byExpiry.put(workedNanos + SECONDS.toNanos(lastsSeconds.getFirst()), rest);
  }

  /** Takes a sender's first word on the room. Those who joined under this leader are new. */
  void hearLate(int count, List<Member> named, long nowNanos) {
    long ledMillis = NANOSECONDS.toMillis(nowNanos - workedNanos);
    long newcomers = named.stream().filter(it -> it.ageMillis() < ledMillis).count();
    if (heard.isPresent()) heard = OptionalLong.of(heard.getAsLong() + count - newcomers);
  }

  /**
   * How many of the unheard stay until each time. Those who are heard are taken to be the ones with
   * the longest to stay, since the others' senders had already fallen silent.
   */
  SortedMap<Long, Long> unheard(long present, long nowNanos) {
    if (heard.isEmpty()) heard = OptionalLong.of(present);
    byExpiry.headMap(nowNanos, true).clear();
    long staying = byExpiry.values().stream().mapToLong(it -> it).sum();
    var earliest = new TreeMap<Long, Long>();
    long left = staying - heard.getAsLong();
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
