package lantern.edge.presence;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Topic;

/** The tabs that one thread has in one room. */
final class LocalRoom {
  final Topic roster;
  final LaneNotes notes;

  /** By name. Of a tab's connections to this thread, only the latest is here. */
  final SequencedMap<String, Tab> oldestFirst = new LinkedHashMap<>(2);

  /** Those that have left, until a stored roster shows it. */
  final Set<Tab> leavers = new LinkedHashSet<>(0);

  /** How many of them the present leader has taken. */
  int takenCount;

  /** How many this or an earlier leader has taken. The others are newcomers. */
  int admittedCount;

  boolean wasInANote;

  private boolean lacksRoster;

  /** Its last roster was only a count, so no state is worth sending. */
  private boolean isCrowded;

  private boolean hasUnsentStates;

  LocalRoom(Topic roster, LaneNotes notes) {
    this.roster = roster;
    this.notes = notes;
  }

  boolean isEmpty() {
    return oldestFirst.isEmpty() && leavers.isEmpty();
  }

  /** A tab is as present as it was, but has changed. */
  void noteState() {
    if (isCrowded || oldestFirst.size() > MemberNote.MAX_LISTED) hasUnsentStates = true;
    else notes.noteChange(this);
  }

  void noteRoster(boolean isOnlyACount) {
    isCrowded = isOnlyACount;
    if (hasUnsentStates) noteState();
  }

  void noteExpiredRoster() {
    lacksRoster = true;
    notes.noteChange(this);
  }

  MemberNote.Part takePart(long nowNanos) {
    List<MemberNote.Member> members =
        oldestFirst.size() > MemberNote.MAX_LISTED
            ? List.of()
            : oldestFirst.values().stream().map(tab -> tab.describe(nowNanos)).toList();
    var leaves =
        leavers.stream()
            .filter(tab -> !tab.isLeaveTaken)
            .limit(MemberNote.MAX_LISTED)
            .map(tab -> tab.describeLeave(nowNanos));
    int count = oldestFirst.size();
    var part =
        new MemberNote.Part(
            roster, count, members, lacksRoster, leaves.toList(), count > admittedCount);
    lacksRoster = hasUnsentStates = false;
    wasInANote = true;
    return part;
  }

  /** Returns whether it has more leaves than the part could hold. */
  boolean noteTaken(MemberNote.Part part) {
    takenCount = admittedCount = part.count();
    if (part.leaves().isEmpty()) return false;
    var serials = new HashSet<Long>();
    for (var leave : part.leaves()) serials.add(leave.serial());
    for (Tab tab : leavers) tab.isLeaveTaken |= serials.contains(tab.arrival.serial());
    return part.leaves().size() == MemberNote.MAX_LISTED
        && leavers.stream().anyMatch(tab -> !tab.isLeaveTaken);
  }

  /** The leader may not have taken that part. */
  void sendAgain(MemberNote.Part part) {
    lacksRoster |= part.lacksRoster();
    notes.noteChange(this);
  }
}
