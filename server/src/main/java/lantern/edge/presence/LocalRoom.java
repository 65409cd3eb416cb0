package lantern.edge.presence;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Topic;

/** The tabs that one thread has in one room. */
final class LocalRoom {
  final Topic roster;
  final LaneNotes notes;
  final SequencedSet<Tab> oldestFirst = new LinkedHashSet<>(2);

  /** How many of them the present leader has taken. */
  int takenCount;

  boolean wasInANote;

  private boolean lacksRoster;

  /** Its last roster was only a count, so no state is worth sending. */
  private boolean isCrowded;

  private boolean hasUnsentStates;

  LocalRoom(Topic roster, LaneNotes notes) {
    this.roster = roster;
    this.notes = notes;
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
            : oldestFirst.stream().map(tab -> tab.describe(nowNanos)).toList();
    var part = new MemberNote.Part(roster, oldestFirst.size(), members, lacksRoster);
    lacksRoster = hasUnsentStates = false;
    wasInANote = true;
    return part;
  }

  /** The leader may not have taken that part. */
  void sendAgain(MemberNote.Part part) {
    lacksRoster |= part.lacksRoster();
    notes.noteChange(this);
  }
}
