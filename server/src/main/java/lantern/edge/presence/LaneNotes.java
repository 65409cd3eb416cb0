package lantern.edge.presence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;

/**
 * Keeps one lane's leader told of one thread's rooms, with one note under way at a time. A leader
 * that lacks an earlier note says so, and is told everything again. That repairs every loss,
 * restart and election.
 */
final class LaneNotes {
  private static final long NEWS_EVERY_NANOS = MILLISECONDS.toNanos(250);
  private static final long SIGN_OF_LIFE_NANOS = SECONDS.toNanos(2);

  /** A note ends with the part that takes it past this. In UTF-8 it then still fits an event. */
  private static final int NOTE_CHARS = 48 << 10;

  private final Presence presence;
  private final Topic address;
  final long sender;
  private final Map<Topic, LocalRoom> rooms = new LinkedHashMap<>();
  private final SequencedSet<LocalRoom> changed = new LinkedHashSet<>();

  /** Oldest first. A leader may die with a leave that it has taken, so the next is told too. */
  private final SequencedSet<Tab> leavers = new LinkedHashSet<>();

  /** Those that the leader has refused since it last took a whole note. */
  private final Set<String> fullProjects = new HashSet<>();

  private long lastSent;
  private long lastAnswered;
  private long sentNanos;
  private boolean isUnderWay;

  /** The last note was answered, and not all the news was in it or was taken. */
  private boolean hasMoreAtOnce = true;

  LaneNotes(Presence presence, Topic address, long sender) {
    this.presence = presence;
    this.address = address;
    this.sender = sender;
  }

  LocalRoom room(Topic roster) {
    return rooms.computeIfAbsent(roster, _ -> new LocalRoom(roster, this));
  }

  /** An empty room counts against nobody, so it is kept only if the leader has to be told. */
  void noteChange(LocalRoom room) {
    if (room.wasInANote || !room.isEmpty()) {
      changed.add(room);
    } else {
      changed.remove(room);
      rooms.remove(room.roster, room);
    }
  }

  void noteLeave(Tab tab, long nowNanos) {
    tab.leftNanos = nowNanos;
    tab.room.leavers.add(tab);
    leavers.add(tab);
    noteChange(tab.room);
  }

  /** The leader has been told that its last room is empty. */
  boolean isFinished() {
    return rooms.isEmpty();
  }

  void sendIfDue(long nowNanos) {
    if (isUnderWay) return;
    while (!leavers.isEmpty()
        && nowNanos - leavers.getFirst().leftNanos >= MemberNote.LEAVE_MATTERS_NANOS) {
      forget(leavers.getFirst());
    }
    if (isFinished() || !isDue(nowNanos)) return;
    var sent = new ArrayList<LocalRoom>();
    var parts = new ArrayList<MemberNote.Part>();
    for (int chars = 0; chars < NOTE_CHARS && !changed.isEmpty(); ) {
      sent.add(changed.removeFirst());
      parts.add(sent.getLast().takePart(nowNanos));
      chars += sent.getLast().roster.name().length();
      for (var one : parts.getLast().members()) chars += one.name().length() + one.rest().length();
      for (var one : parts.getLast().leaves()) chars += one.name().length();
    }
    var note = new MemberNote(sender, ++lastSent, lastAnswered, parts);
    boolean isFull = !changed.isEmpty();
    sentNanos = nowNanos;
    isUnderWay = true;
    presence.send(note.to(address), outcome -> settle(note, sent, isFull, outcome));
  }

  private boolean isDue(long nowNanos) {
    if (changed.isEmpty()) return nowNanos - sentNanos >= SIGN_OF_LIFE_NANOS;
    return hasMoreAtOnce
        || Math.floorDiv(nowNanos, NEWS_EVERY_NANOS) != Math.floorDiv(sentNanos, NEWS_EVERY_NANOS);
  }

  private void settle(MemberNote note, List<LocalRoom> sent, boolean wasFull, Outcome outcome) {
    isUnderWay = false;
    boolean isAnswered = outcome instanceof Outcome.Stored;
    long taken = outcome instanceof Outcome.Stored stored ? stored.cursor().seq() : 0;
    (isAnswered ? presence.meters.notesTaken : presence.meters.notesFailed).increment();
    boolean hasMore = wasFull;
    for (int i = 0; i < sent.size(); i++) {
      LocalRoom room = sent.get(i);
      if (i >= taken) {
        room.sendAgain(note.parts().get(i));
      } else if (room.noteTaken(note.parts().get(i))) {
        noteChange(room);
        hasMore = true;
      }
      forgetIfDone(room);
    }
    hasMoreAtOnce = isAnswered && (hasMore || taken < sent.size());
    if (outcome instanceof Outcome.Stored(_, boolean hasUnstoredLeaves, _)) {
      lastAnswered = note.number();
      if (!hasUnstoredLeaves)
        leavers.stream().filter(it -> it.isLeaveTaken).toList().forEach(this::forget);
      if (taken < sent.size()) shrink(sent.get((int) taken), note.parts().get((int) taken));
      else fullProjects.clear();
    } else if (outcome instanceof Outcome.WrongSeq) {
      startAfresh();
    } else {
      forgetUnheardRooms();
    }
  }

  private void forget(Tab leaver) {
    leavers.remove(leaver);
    leaver.room.leavers.remove(leaver);
    leaver.giveBack.run();
    forgetIfDone(leaver.room);
  }

  private void forgetIfDone(LocalRoom room) {
    if (room.isEmpty() && !changed.contains(room)) rooms.remove(room.roster, room);
  }

  private void startAfresh() {
    leavers.forEach(tab -> tab.isLeaveTaken = false);
    fullProjects.clear();
    lastAnswered = 0;
    hasMoreAtOnce = true;
    rooms.values().forEach(room -> room.takenCount = 0);
    changed.addAll(rooms.values());
  }

  /** Rooms that empty during a long cut must not pile up. A fresh start says as much as they do. */
  private void forgetUnheardRooms() {
    if (rooms.size() <= 2 * (presence.tabs() + leavers.size()) + 1000) return;
    rooms.values().removeIf(LocalRoom::isEmpty);
    changed.clear();
    startAfresh();
  }

  /**
   * The leader had no room for that part, so it has none for the project's other newcomers. The
   * next note goes before more can join, so no full project stops it a second time.
   */
  private void shrink(LocalRoom refused, MemberNote.Part part) {
    refused.takenCount = Math.min(refused.takenCount, part.count() - 1);
    fullProjects.add(refused.roster.project());
    String message =
        "this project has used its share of the home's memory for rosters; retry later";
    for (LocalRoom room : List.copyOf(changed)) {
      String project = room.roster.project();
      if (!part.hasNewcomers() && project.equals(refused.roster.project())) {
        room.admittedCount = room.takenCount;
      }
      if (fullProjects.contains(project)) refuseNewcomers(room, ErrorCode.OVERLOADED, message);
    }
  }

  private void refuseNewcomers(LocalRoom room, ErrorCode code, String message) {
    while (room.oldestFirst.size() > room.admittedCount) {
      room.oldestFirst.lastEntry().getValue().owner.expel(room.roster.name(), code, message);
    }
  }
}
