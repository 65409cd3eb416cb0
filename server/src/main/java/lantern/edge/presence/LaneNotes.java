package lantern.edge.presence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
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
  private static final int NOTE_CHARS = 56 << 10;

  private final Presence presence;
  private final Topic address;
  private final long sender;
  private final Map<Topic, LocalRoom> rooms = new LinkedHashMap<>();
  private final SequencedSet<LocalRoom> changed = new LinkedHashSet<>();
  private long lastSent;
  private long lastAnswered;
  private long sentNanos;
  private boolean isUnderWay;

  /** The last note was taken, and could not hold all the news. */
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
    if (room.wasInANote || !room.oldestFirst.isEmpty()) {
      changed.add(room);
    } else {
      changed.remove(room);
      rooms.remove(room.roster, room);
    }
  }

  /** The leader has been told that its last room is empty. */
  boolean isFinished() {
    return rooms.isEmpty();
  }

  void sendIfDue(long nowNanos) {
    if (isUnderWay || isFinished() || !isDue(nowNanos)) return;
    var sent = new ArrayList<LocalRoom>();
    var parts = new ArrayList<MemberNote.Part>();
    for (int chars = 0; chars < NOTE_CHARS && !changed.isEmpty(); ) {
      sent.add(changed.removeFirst());
      parts.add(sent.getLast().takePart(nowNanos));
      chars += sent.getLast().roster.name().length();
      for (var one : parts.getLast().members()) chars += one.name().length() + one.rest().length();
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
    for (int i = 0; i < sent.size(); i++) {
      LocalRoom room = sent.get(i);
      if (i < taken) room.takenCount = note.parts().get(i).count();
      else room.sendAgain(note.parts().get(i));
      if (room.oldestFirst.isEmpty() && !changed.contains(room)) rooms.remove(room.roster);
    }
    hasMoreAtOnce = isAnswered && wasFull;
    if (isAnswered) {
      lastAnswered = note.number();
      if (taken < sent.size()) shrink(sent.get((int) taken), note.parts().get((int) taken));
    } else if (outcome instanceof Outcome.WrongSeq) {
      startAfresh();
    } else if (outcome == Outcome.Refused.NOT_UPGRADED && lastAnswered == 0) {
      String message = "presence needs the upgrade to 0.6.0 to be finished; see `lantern status`";
      for (LocalRoom room : List.copyOf(rooms.values()))
        refuseNewcomers(room, ErrorCode.NOT_READY, message);
      rooms.clear();
    } else {
      forgetUnheardRooms();
    }
  }

  private void startAfresh() {
    lastAnswered = 0;
    hasMoreAtOnce = true;
    rooms.values().forEach(room -> room.takenCount = 0);
    changed.addAll(rooms.values());
  }

  /** Rooms that empty during a long cut must not pile up. A fresh start says as much as they do. */
  private void forgetUnheardRooms() {
    if (rooms.size() <= 2 * presence.tabs() + 1000) return;
    rooms.values().removeIf(room -> room.oldestFirst.isEmpty());
    changed.clear();
    startAfresh();
  }

  /** The leader had no room for that part, so it has none for the project's other newcomers. */
  private void shrink(LocalRoom refused, MemberNote.Part part) {
    refused.takenCount = Math.min(refused.takenCount, part.count() - 1);
    String project = refused.roster.project();
    String message =
        "this project has used its share of the home's memory for rosters; retry later";
    for (LocalRoom room : List.copyOf(changed)) {
      if (room.roster.project().equals(project))
        refuseNewcomers(room, ErrorCode.OVERLOADED, message);
    }
  }

  private void refuseNewcomers(LocalRoom room, ErrorCode code, String message) {
    while (room.oldestFirst.size() > room.takenCount) {
      room.oldestFirst.getLast().owner.expel(room.roster.name(), code, message);
    }
  }
}
