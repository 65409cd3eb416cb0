package lantern.replication.rooms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lantern.base.presence.MemberNote;
import lantern.base.presence.MemberNote.Member;

/** One room's members, from all senders. A tab that has reconnected may be in two parts at once. */
final class Roster {
  /** Even if every tab were there twice, more than this would be too many to list. */
  private static final int MAX_COMPARED = 2 * MemberNote.MAX_LISTED;

  private static final class Copy {
    final long joinedNanos;
    Member member;

    /** Its tab has since joined on another connection, so it must not outlast that one. */
    boolean isReplaced;

    Copy(Member member, long nowNanos) {
      this.member = member;
      this.joinedNanos = nowNanos - MILLISECONDS.toNanos(member.ageMillis());
    }

    Copy orRather(Copy other) {
      boolean isLater = joinedNanos - other.joinedNanos > 0;
      (isLater ? other : this).isReplaced = true;
      if (member.isLost() != other.member.isLost()) return member.isLost() ? other : this;
      return isLater ? this : other;
    }
  }

  private record Held(int count, List<Copy> copies) {
    static final Held NONE = new Held(0, List.of());
  }

  private final Map<Long, Held> bySender = new LinkedHashMap<>(2);
  private long count;

  boolean isEmpty() {
    return count == 0;
  }

  /** It may count a tab twice. */
  long roughCount() {
    return count;
  }

  int countFrom(long sender) {
    return bySender.getOrDefault(sender, Held.NONE).count;
  }

  void replace(long sender, int newCount, List<Member> members, long nowNanos) {
    Held before = bySender.getOrDefault(sender, Held.NONE);
    var copies = new ArrayList<Copy>(members.size());
    for (Member member : members) copies.add(updated(before.copies, member, nowNanos));
    count += newCount - before.count;
    if (newCount == 0) bySender.remove(sender);
    else bySender.put(sender, new Held(newCount, copies));
    // A tab may return and leave between two rosters, and its old copy must go even so.
    if (count > 1 && !before.copies.containsAll(copies) && isComparable()) listed();
  }

  /** Sorted by name, so that a tab's return changes nothing. */
  byte[] toJson() {
    Collection<Copy> listed = isComparable() ? listed() : null;
    long shown = listed == null ? count : listed.size();
    if (listed == null || shown > MemberNote.MAX_LISTED) {
      return ("{\"count\":" + shown + "}").getBytes(UTF_8);
    }
    return listed.stream()
        .map(copy -> copy.member.name() + copy.member.rest())
        .collect(joining(",", "{\"count\":" + shown + ",\"members\":[", "]}"))
        .getBytes(UTF_8);
  }

  private boolean isComparable() {
    if (count > MAX_COMPARED) return false;
    for (Held held : bySender.values()) if (held.copies.size() < held.count) return false;
    return true;
  }

  private Collection<Copy> listed() {
    var byName = new TreeMap<String, Copy>();
    for (Held held : bySender.values()) {
      for (Copy copy : held.copies) {
        if (copy.isReplaced && copy.member.isLost()) continue;
        byName.merge(copy.member.name(), copy, Copy::orRather);
      }
    }
    return byName.values();
  }

  private static Copy updated(List<Copy> known, Member member, long nowNanos) {
    for (Copy copy : known) {
      if (copy.member.serial() != member.serial()) continue;
      copy.member = member;
      return copy;
    }
    return new Copy(member, nowNanos);
  }
}
