package lantern.replication.rooms;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.presence.MemberNote.LEAVE_MATTERS_NANOS;
import static lantern.base.presence.MemberNote.MAX_LISTED;
import static lantern.base.presence.MemberNote.STAY_NANOS;
import static lantern.replication.rooms.TabEntry.SLACK_NANOS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lantern.base.presence.MemberNote;
import lantern.base.presence.MemberNote.Member;
import lantern.base.presence.StoredRoster;
import lantern.base.presence.StoredRoster.Handover;
import lantern.base.presence.StoredRoster.Listed;
import lantern.replication.rooms.TabEntry.Listing;
import org.jspecify.annotations.Nullable;

/** One room's members, with one entry for each tab. */
final class Roster {
  /** What an entry takes of the heap, beyond its text. */
  private static final int ENTRY_BYTES = 240;

  private static final int MAX_STORED_ENDED = 4 * MAX_LISTED;

  private record Held(NoteSender sender, int count, List<Member> members) {
    static final Held NONE = new Held(new NoteSender(0), 0, List.of());
  }

  /** By name, so that a tab's return changes nothing. */
  private final Map<String, TabEntry> tabs = new TreeMap<>();

  private final Map<Long, Held> bySender = new HashMap<>(2);

  /** Those of senders that have too many to name. */
  private long unnamed;

  private long unpaidBytes;
  private boolean isFading;
  private long holdsUntilNanos;

  // From the last leader's roster.
  private Set<Long> endedBefore = Set.of();
  private long endedBeforeExpiryNanos;
  private @Nullable InheritedCount inheritedCount;

  static long bytesOf(int chars) {
    return chars == 0 ? 0 : ENTRY_BYTES + 2L * chars;
  }

  boolean hasParts() {
    return !bySender.isEmpty();
  }

  /** As of {@link #take}: time alone will change it. */
  boolean isFading() {
    return isFading;
  }

  /** As of {@link #take}: time alone changes nothing before then. */
  long holdsUntilNanos() {
    return holdsUntilNanos;
  }

  /** It may count tabs that have gone. */
  long roughCount() {
    return tabs.size() + unnamed;
  }

  int countFrom(NoteSender sender) {
    return bySender.getOrDefault(sender.id, Held.NONE).count;
  }

  /** The heap that it holds and no part pays for. */
  long unpaidBytes() {
    return unpaidBytes + 32L * endedBefore.size();
  }

  void replace(NoteSender sender, int count, List<Member> members, long nowNanos) {
    Held before = bySender.getOrDefault(sender.id, Held.NONE);
    if (inheritedCount != null && before.count == 0)
      inheritedCount.hearLate(count, members, nowNanos);
    for (Member it : members) change(it.name(), tab -> tab.claim(sender, it, nowNanos));
    for (Member it : before.members) change(it.name(), tab -> tab.withdraw(sender, nowNanos));
    unnamed += (count - members.size()) - (before.count - before.members.size());
    if (count == 0) bySender.remove(sender.id);
    else bySender.put(sender.id, new Held(sender, count, members));
  }

  /**
   * @param mayGrow false if there is no room to remember a tab that has no entry
   */
  void leave(NoteSender sender, MemberNote.Leave leave, boolean mayGrow, long nowNanos) {
    if (mayGrow || tabs.containsKey(leave.name())) {
      change(leave.name(), tab -> tab.leave(sender, leave, nowNanos));
    }
  }

  /** Starts from the roster of a leader that last worked at that time. */
  void inherit(StoredRoster stored, long workedNanos) {
    Handover handover = requireNonNull(stored.handover());
    var expiries = handover.lastsSeconds().stream().map(it -> workedNanos + SECONDS.toNanos(it));
    var expiry = expiries.iterator();
    endedBefore = Set.copyOf(handover.ended());
    endedBeforeExpiryNanos = workedNanos + LEAVE_MATTERS_NANOS;
    if (stored.members() instanceof List<Listed> members) {
      for (Listed it : members) {
        change(it.name(), tab -> tab.inherit(new Listing(it.rest(), expiry.next(), SLACK_NANOS)));
      }
    } else {
      inheritedCount = new InheritedCount(stored.count(), handover.lastsSeconds(), workedNanos);
    }
  }

  /** Forgets what has expired, and returns what is to be stored. */
  StoredRoster take(long term, long zeroMillis, long nowNanos) {
    if (nowNanos >= endedBeforeExpiryNanos) endedBefore = Set.of();
    var members = new ArrayList<Listed>();
    var lasts = new ArrayList<Long>();
    var ended = new LinkedHashSet<Long>();
    isFading = !endedBefore.isEmpty();
    holdsUntilNanos = isFading ? endedBeforeExpiryNanos : Long.MAX_VALUE;
    for (var all = tabs.entrySet().iterator(); all.hasNext(); ) {
      var next = all.next();
      TabEntry tab = next.getValue();
      account(next.getKey(), tab, it -> it.age(nowNanos));
      if (tab.listing(endedBefore, ended, nowNanos) instanceof Listing listing) {
        members.add(new Listed(next.getKey(), listing.rest()));
        lasts.add(storedSeconds(listing.expiryNanos() - nowNanos, listing.stepNanos()));
      }
      isFading |= tab.isFading();
      holdsUntilNanos = Math.min(holdsUntilNanos, tab.holdsUntilNanos(nowNanos));
      if (tab.isEmpty()) all.remove();
    }
    var stays = new TreeMap<Long, Long>();
    countUnnamed(stays, nowNanos);
    countUnheard(members.size() + unnamed, stays, nowNanos);

    endedBefore.stream().sorted().forEach(ended::add);
    var endedToStore = ended.stream().limit(MAX_STORED_ENDED).sorted().toList();
    long count = members.size() + stays.values().stream().mapToLong(it -> it).sum();
    if (count == members.size() && count <= MAX_LISTED) {
      return new StoredRoster(count, members, new Handover(term, zeroMillis, lasts, endedToStore));
    }
    lasts.forEach(seconds -> stays.merge(seconds, 1L, Long::sum));
    return new StoredRoster(
        count, null, new Handover(term, zeroMillis, InheritedCount.encode(stays), endedToStore));
  }

  private void change(String name, Consumer<TabEntry> step) {
    TabEntry tab = tabs.computeIfAbsent(name, _ -> new TabEntry());
    account(name, tab, step);
    if (tab.isEmpty()) tabs.remove(name);
  }

  private void account(String name, TabEntry tab, Consumer<TabEntry> step) {
    unpaidBytes -= bytesOf(tab.unpaidChars(name));
    step.accept(tab);
    unpaidBytes += bytesOf(tab.unpaidChars(name));
  }

  private void countUnnamed(Map<Long, Long> stays, long nowNanos) {
    for (Held it : bySender.values()) {
      if (it.count > it.members.size())
        addStay(stays, it.sender.lapseNanos(), it.count - it.members.size(), nowNanos);
    }
  }

  /** A small room names all whom it counts, and nobody knows the names of the unheard. */
  private void countUnheard(long heard, Map<Long, Long> stays, long nowNanos) {
    if (inheritedCount == null) return;
    var unheard = inheritedCount.unheard(roughCount(), nowNanos);
    long total = heard + unheard.values().stream().mapToLong(it -> it).sum();
    if (unheard.isEmpty() || total <= MAX_LISTED) {
      inheritedCount = null;
    } else {
      unheard.forEach((expiryNanos, count) -> addStay(stays, expiryNanos, count, nowNanos));
      isFading = true;
    }
  }

  /** Adds to how many stay for each number of seconds. */
  private void addStay(Map<Long, Long> stays, long expiryNanos, long count, long nowNanos) {
    stays.merge(storedSeconds(expiryNanos - nowNanos, SLACK_NANOS), count, Long::sum);
    holdsUntilNanos =
        Math.min(holdsUntilNanos, TabEntry.nextStep(expiryNanos, SLACK_NANOS, nowNanos));
  }

  /**
   * In steps, so that a member who is lost costs five writes, and a quick return none. The last
   * step ends while a new leader listens, so no run of elections renews it.
   */
  private static long storedSeconds(long leftNanos, long stepNanos) {
    long steps = Math.ceilDiv(Math.clamp(leftNanos, SLACK_NANOS, STAY_NANOS), stepNanos);
    return NANOSECONDS.toSeconds(steps * stepNanos);
  }
}
