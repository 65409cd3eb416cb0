package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.fairness.FairQueue;
import lantern.base.fairness.Shares;
import lantern.base.presence.MemberNote;
import lantern.base.presence.MemberNote.Part;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Sha256;
import lantern.base.topic.Topic;

/** The rooms of one lane, for one unbroken spell as its leader. */
final class LaneRooms {
  /** Senders are heard every 2 s, and each must be told once that the leader is new. */
  private static final long LISTEN_NANOS = SECONDS.toNanos(5);

  /** A sender that died may have been heard 2 s before, and its members stay for 30. */
  private static final long LAPSE_NANOS = SECONDS.toNanos(32);

  private static final int ROUNDS_PER_SECOND = 20;
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  // A room waits between rosters, so that all its members together are sent this much a second.
  private static final long ROOM_BYTES_PER_SECOND = 64 << 10;
  private static final long LEAST_WAIT_NANOS = MILLISECONDS.toNanos(250);
  private static final long MOST_WAIT_NANOS = SECONDS.toNanos(5);

  // What they take of the heap, beyond their text. A part pays for a whole room.
  private static final long PART_BYTES = 512;
  private static final int MEMBER_BYTES = 160;

  private static final class Sender {
    /** The bytes that its part of each has taken. */
    final Map<OpenRoom, Long> rooms = new LinkedHashMap<>(2);

    long lastNote;
    long heardNanos;
  }

  private static final class OpenRoom {
    final Topic topic;
    final Roster roster = new Roster();
    long dueNanos;

    /** It waits for its time or its turn, or is being written. */
    boolean isInLine;

    boolean hasChanged;

    /** Of the stored roster, or 0 if that is not known to be there. */
    long storedDigest;

    /** What it has taken of the memory itself, while it has no part to pay for it. */
    long ownBytes;

    OpenRoom(Topic topic, long dueNanos) {
      this.topic = topic;
      this.dueNanos = dueNanos;
    }
  }

  private final Shares<String> memory;
  private final PublishService writer;
  private final long roundBytes;
  private final SequencedMap<Long, Sender> leastRecentFirst = new LinkedHashMap<>();
  private final Map<Topic, OpenRoom> rooms = new HashMap<>();
  private final Queue<OpenRoom> resting =
      new PriorityQueue<>(Comparator.comparingLong(room -> room.dueNanos));
  private final FairQueue<String, OpenRoom> due = new FairQueue<>();
  private long nextRoundNanos;
  private boolean isWriting;

  LaneRooms(Shares<String> memory, PublishService writer, long bytesPerSecond, long nowNanos) {
    this.memory = memory;
    this.writer = writer;
    this.roundBytes = bytesPerSecond / ROUNDS_PER_SECOND;
    this.nextRoundNanos = nowNanos + LISTEN_NANOS;
  }

  Outcome take(MemberNote note, long nowNanos) {
    long id = note.sender();
    Sender sender = leastRecentFirst.get(id) instanceof Sender known ? known : new Sender();
    if (note.follows() > sender.lastNote || note.number() <= sender.lastNote) {
      return new Outcome.WrongSeq(sender.lastNote);
    }
    if (note.follows() == 0) empty(id, sender, nowNanos);
    sender.lastNote = note.number();
    sender.heardNanos = nowNanos;
    leastRecentFirst.putLast(id, sender);
    int taken = 0;
    while (taken < note.parts().size() && tryTake(id, sender, note.parts().get(taken), nowNanos)) {
      taken++;
    }
    return new Outcome.Stored(new Cursor(Epoch.NONE, taken), false);
  }

  /** Returns the latest time for the next turn. */
  long turn(long nowNanos) {
    if (leastRecentFirst.isEmpty() && rooms.isEmpty()) return Long.MAX_VALUE;
    while (nowNanos >= nextLapseNanos()) {
      var silent = leastRecentFirst.pollFirstEntry();
      empty(silent.getKey(), silent.getValue(), nowNanos);
    }
    if (nowNanos >= nextWriteNanos()) write(nowNanos);
    return Math.min(nextLapseNanos(), nextWriteNanos());
  }

  /** This replica no longer leads. */
  void close() {
    for (Sender sender : leastRecentFirst.values()) {
      sender.rooms.forEach((room, bytes) -> memory.giveBack(room.topic.project(), bytes));
    }
    for (OpenRoom room : rooms.values()) setOwnBytes(room, 0);
  }

  private long nextLapseNanos() {
    if (leastRecentFirst.isEmpty()) return Long.MAX_VALUE;
    return leastRecentFirst.firstEntry().getValue().heardNanos + LAPSE_NANOS;
  }

  private long nextWriteNanos() {
    if (isWriting || (due.isEmpty() && resting.isEmpty())) return Long.MAX_VALUE;
    return due.isEmpty() ? Math.max(nextRoundNanos, resting.element().dueNanos) : nextRoundNanos;
  }

  /** Only a part that has grown is refused, so those who are in a room can always stay, or go. */
  private boolean tryTake(long id, Sender sender, Part part, long nowNanos) {
    OpenRoom room = rooms.get(part.roster());
    // A part would pay in its place.
    if (room != null) setOwnBytes(room, 0);
    boolean hasShare = memory.admits(part.roster().project());
    boolean isTaken = hasShare || part.count() <= (room == null ? 0 : room.roster.countFrom(id));
    if (room == null) {
      // Its empty roster can go unwritten, since a newcomer is sent none until one lists it.
      if (!hasShare) return isTaken;
      rooms.put(part.roster(), room = new OpenRoom(part.roster(), nowNanos));
    }
    if (isTaken) replace(id, sender, room, part, nowNanos);
    if (room.roster.isEmpty()) setOwnBytes(room, bytesOf(room.topic));
    return isTaken;
  }

  private void replace(long id, Sender sender, OpenRoom room, Part part, long nowNanos) {
    long bytes = bytesOf(part);
    long before = sender.rooms.getOrDefault(room, 0L);
    if (bytes == 0) sender.rooms.remove(room);
    else sender.rooms.put(room, bytes);
    recount(room, before, bytes);
    room.roster.replace(id, part.count(), part.members(), nowNanos);
    if (part.lacksRoster()) room.storedDigest = 0;
    room.hasChanged = true;
    review(room);
  }

  private void setOwnBytes(OpenRoom room, long bytes) {
    recount(room, room.ownBytes, bytes);
    room.ownBytes = bytes;
  }

  private void recount(OpenRoom room, long before, long bytes) {
    if (bytes > before) memory.take(room.topic.project(), bytes - before);
    if (bytes < before) memory.giveBack(room.topic.project(), before - bytes);
  }

  private static long bytesOf(Topic roster) {
    return PART_BYTES + roster.name().length();
  }

  private static long bytesOf(Part part) {
    long bytes = part.count() == 0 ? 0 : bytesOf(part.roster());
    for (var member : part.members()) {
      bytes += MEMBER_BYTES + 2L * (member.name().length() + member.rest().length());
    }
    return bytes;
  }

  private void empty(long id, Sender sender, long nowNanos) {
    for (OpenRoom room : List.copyOf(sender.rooms.keySet())) {
      tryTake(id, sender, new Part(room.topic, 0, List.of(), false), nowNanos);
    }
  }

  private void review(OpenRoom room) {
    if (room.isInLine) return;
    room.isInLine = room.hasChanged;
    if (room.hasChanged) {
      resting.add(room);
    } else if (room.roster.isEmpty()) {
      rooms.remove(room.topic);
      setOwnBytes(room, 0);
    }
  }

  private void write(long nowNanos) {
    while (!resting.isEmpty() && resting.element().dueNanos <= nowNanos) {
      OpenRoom room = resting.remove();
      long listed = room.roster.roughCount() > MemberNote.MAX_LISTED ? 0 : room.roster.roughCount();
      due.add(room.topic.project(), room, 1 + listed);
    }
    var written = new ArrayList<OpenRoom>();
    var drafts = new ArrayList<Draft>();
    long bytes = 0;
    while (!due.isEmpty() && bytes < roundBytes && drafts.size() < Draft.MAX_PER_REQUEST) {
      OpenRoom room = due.takeNext().item();
      var draft = new Draft(room.topic, room.roster.toJson(), null, OptionalLong.empty());
      bytes += draft.sizeBytes();
      room.hasChanged = false;
      long digest = Sha256.of(draft.data()).getLong();
      if (digest == room.storedDigest) {
        leaveLine(room);
        continue;
      }
      room.storedDigest = digest;
      long sentBytes = draft.data().length * room.roster.roughCount();
      long waitNanos = sentBytes * (SECOND_NANOS / ROOM_BYTES_PER_SECOND);
      room.dueNanos = nowNanos + Math.clamp(waitNanos, LEAST_WAIT_NANOS, MOST_WAIT_NANOS);
      written.add(room);
      drafts.add(draft);
    }
    nextRoundNanos =
        nowNanos + SECOND_NANOS / ROUNDS_PER_SECOND * Math.max(bytes, roundBytes) / roundBytes;
    if (drafts.isEmpty()) return;
    isWriting = true;
    writer.publish(drafts, nowNanos, outcomes -> settle(written, outcomes));
  }

  private void settle(List<OpenRoom> written, List<Outcome> outcomes) {
    isWriting = false;
    for (int i = 0; i < written.size(); i++) {
      OpenRoom room = written.get(i);
      // There are no outcomes if the lead was lost first.
      if (outcomes.isEmpty() || !(outcomes.get(i) instanceof Outcome.Stored)) {
        room.storedDigest = 0;
        room.hasChanged = true;
      }
      leaveLine(room);
    }
  }

  private void leaveLine(OpenRoom room) {
    room.isInLine = false;
    review(room);
  }
}
