package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.fairness.FairQueue;
import lantern.base.fairness.Shares;
import lantern.base.presence.MemberNote;
import lantern.base.presence.MemberNote.Part;
import lantern.base.presence.StoredRoster;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Sha256;
import lantern.base.topic.Topic;

/** The rooms of one lane, for one unbroken spell as its leader. */
final class LaneRooms {
  /** Senders are heard every 2 s, and each must be told once that the leader is new. */
  private static final long LISTEN_NANOS = SECONDS.toNanos(5);

  /** How often the rooms that time alone can change are looked at. */
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);

  private static final long AWAIT_READS_NANOS = MILLISECONDS.toNanos(5);

  private static final int ROUNDS_PER_SECOND = 20;
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  // A room waits between rosters, so that all its members together are sent this much a second.
  private static final long ROOM_BYTES_PER_SECOND = 64 << 10;
  private static final long LEAST_WAIT_NANOS = MILLISECONDS.toNanos(250);
  private static final long MOST_WAIT_NANOS = SECONDS.toNanos(5);

  /** What a part takes of the heap, beyond its text and its members. It pays for a whole room. */
  private static final long PART_BYTES = 512;

  private static final class Sender extends NoteSender {
    /** The bytes that its part of each has taken. */
    final Map<OpenRoom, Long> rooms = new LinkedHashMap<>(2);

    /** Where it has told of a leave, with the number of the first roster that shows it. */
    final Map<OpenRoom, Long> unstoredLeaves = new HashMap<>(0);

    long lastNote;

    Sender(long id) {
      super(id);
    }
  }

  private static final class OpenRoom {
    final Topic topic;
    final Roster roster = new Roster();
    long dueNanos;

    /** It waits for the last leader's roster, its time or its turn, or is being written. */
    boolean isInLine;

    boolean hasChanged;

    /** Of the stored roster, or 0 if that is not known to be there. */
    long storedDigest;

    // Its rosters are numbered as they are made.
    long lastMade;
    long lastStored;
    long writtenNanos;

    /** What it has taken of the memory itself, since no part pays for that. */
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
  private final Set<OpenRoom> fading = new LinkedHashSet<>();
  private final SequencedSet<OpenRoom> oldestRosterFirst = new LinkedHashSet<>();
  private final RosterArchive archive;
  private final long sinceNanos;

  /** Empty until rosters may have a handover. Then, how often each is stored again. */
  private OptionalLong renewalNanos = OptionalLong.empty();

  private long nextReviewNanos;
  private long nextRoundNanos;
  private boolean isWriting;

  LaneRooms(
      Shares<String> memory,
      PublishService writer,
      RosterArchive archive,
      long bytesPerSecond,
      long nowNanos) {
    this.archive = archive;
    this.sinceNanos = this.nextReviewNanos = nowNanos;
    this.memory = memory;
    this.writer = writer;
    this.roundBytes = bytesPerSecond / ROUNDS_PER_SECOND;
    this.nextRoundNanos = nowNanos + LISTEN_NANOS;
  }

  Outcome take(MemberNote note, long nowNanos) {
    long id = note.sender();
    Sender sender = leastRecentFirst.get(id) instanceof Sender known ? known : new Sender(id);
    if (note.follows() > sender.lastNote || note.number() <= sender.lastNote) {
      return new Outcome.WrongSeq(sender.lastNote);
    }
    if (note.follows() == 0) empty(sender, nowNanos);
    // Its members' expiries may have been stored while it was silent.
    if (sender.isSilent(nowNanos)) sender.rooms.keySet().forEach(this::noteChange);
    sender.lastNote = note.number();
    sender.heardNanos = nowNanos;
    leastRecentFirst.putLast(id, sender);
    int taken = 0;
    while (taken < note.parts().size() && tryTake(sender, note.parts().get(taken), nowNanos)) {
      taken++;
    }
    sender.unstoredLeaves.entrySet().removeIf(it -> it.getKey().lastStored >= it.getValue());
    return new Outcome.Stored(new Cursor(Epoch.NONE, taken), !sender.unstoredLeaves.isEmpty());
  }

  /** From now on each roster has a handover, and is stored so often that it does not expire. */
  void storeHandovers(long everyNanos) {
    if (renewalNanos.isEmpty()) List.copyOf(oldestRosterFirst).forEach(this::noteChange);
    renewalNanos = OptionalLong.of(everyNanos);
  }

  /** Returns the latest time for the next turn. */
  long turn(long nowNanos) {
    if (leastRecentFirst.isEmpty() && rooms.isEmpty()) return Long.MAX_VALUE;
    if (nowNanos >= nextReviewNanos) age(nowNanos);
    if (archive.isRecalling()) archive.turn(nowNanos);
    if (nowNanos >= nextWriteNanos()) write(nowNanos);
    long next = Math.min(nextReviewNanos, nextWriteNanos());
    return archive.isRecalling() ? Math.min(next, nowNanos + AWAIT_READS_NANOS) : next;
  }

  /** This replica no longer leads. */
  void close() {
    archive.forgetRecalls();
    for (Sender sender : leastRecentFirst.values()) {
      sender.rooms.forEach((room, bytes) -> memory.giveBack(room.topic.project(), bytes));
    }
    for (OpenRoom room : rooms.values()) setOwnBytes(room, 0);
  }

  private void age(long nowNanos) {
    nextReviewNanos = nowNanos + REVIEW_NANOS;
    var silent = leastRecentFirst.values().stream().takeWhile(it -> it.isSilent(nowNanos));
    for (Sender sender : silent.toList()) {
      fading.addAll(sender.rooms.keySet());
      if (nowNanos < sender.lapseNanos()) continue;
      leastRecentFirst.remove(sender.id);
      empty(sender, nowNanos);
    }
    for (var all = fading.iterator(); all.hasNext(); ) {
      OpenRoom room = all.next();
      if (nowNanos < room.roster.holdsUntilNanos()) continue;
      all.remove();
      noteChange(room);
    }
    while (!oldestRosterFirst.isEmpty()
        && nowNanos - oldestRosterFirst.getFirst().writtenNanos
            >= renewalNanos.orElse(Long.MAX_VALUE)) {
      OpenRoom room = oldestRosterFirst.removeFirst();
      room.storedDigest = 0;
      noteChange(room);
    }
  }

  private long nextWriteNanos() {
    if (isWriting || (due.isEmpty() && resting.isEmpty())) return Long.MAX_VALUE;
    return due.isEmpty() ? Math.max(nextRoundNanos, resting.element().dueNanos) : nextRoundNanos;
  }

  /** Only a part that has grown is refused, so those who are in a room can always stay, or go. */
  private boolean tryTake(Sender sender, Part part, long nowNanos) {
    OpenRoom room = rooms.get(part.roster());
    // A part would pay in its place.
    if (room != null) setOwnBytes(room, room.roster.unpaidBytes());
    boolean hasShare = memory.admits(part.roster().project());
    // An election makes nobody a newcomer, while there is any memory at all.
    boolean mayGrow = hasShare || (part.count() > 0 && !part.hasNewcomers() && !isFull());
    boolean isTaken = mayGrow || part.count() <= (room == null ? 0 : room.roster.countFrom(sender));
    if (room == null) {
      // Its empty roster can go unwritten, since a newcomer is sent none until one lists it.
      if (!mayGrow) return isTaken;
      room = open(part.roster(), nowNanos);
    }
    if (isTaken) {
      replace(sender, room, part, nowNanos);
      for (var leave : part.leaves()) room.roster.leave(sender, leave, hasShare, nowNanos);
      if (!part.leaves().isEmpty()) sender.unstoredLeaves.put(room, room.lastMade + 1);
    }
    charge(room);
    return isTaken;
  }

  private boolean isFull() {
    return memory.used() >= memory.capacity();
  }

  private OpenRoom open(Topic topic, long nowNanos) {
    var room = new OpenRoom(topic, nowNanos);
    rooms.put(topic, room);
    if (nowNanos - sinceNanos < MemberNote.LEAVE_MATTERS_NANOS) {
      room.isInLine = true;
      ObjLongConsumer<StoredRoster> heir =
          (stored, workedNanos) -> {
            if (memory.admits(topic.project())) room.roster.inherit(stored, workedNanos);
          };
      archive.recall(topic, heir, () -> leaveLine(room), nowNanos);
    }
    return room;
  }

  private void replace(Sender sender, OpenRoom room, Part part, long nowNanos) {
    long bytes = bytesOf(part);
    long before = sender.rooms.getOrDefault(room, 0L);
    if (bytes == 0) sender.rooms.remove(room);
    else sender.rooms.put(room, bytes);
    recount(room, before, bytes);
    room.roster.replace(sender, part.count(), part.members(), nowNanos);
    if (part.lacksRoster()) room.storedDigest = 0;
    noteChange(room);
  }

  private void noteChange(OpenRoom room) {
    room.hasChanged = true;
    review(room);
  }

  private void charge(OpenRoom room) {
    setOwnBytes(
        room, room.roster.unpaidBytes() + (room.roster.hasParts() ? 0 : bytesOf(room.topic)));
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
      bytes += Roster.bytesOf(member.name().length() + member.rest().length());
    }
    return bytes;
  }

  private void empty(Sender sender, long nowNanos) {
    for (OpenRoom room : List.copyOf(sender.rooms.keySet())) {
      tryTake(sender, new Part(room.topic, 0, List.of(), false), nowNanos);
    }
  }

  private void review(OpenRoom room) {
    if (room.isInLine) return;
    room.isInLine = room.hasChanged;
    if (room.hasChanged) {
      resting.add(room);
    } else if (room.roster.isFading()) {
      fading.add(room);
    } else if (!room.roster.hasParts()) {
      fading.remove(room);
      oldestRosterFirst.remove(room);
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
      StoredRoster roster = room.roster.take(archive.term(), archive.zeroMillis(), nowNanos);
      byte[] shown = roster.forClients().toJson();
      byte[] data = renewalNanos.isPresent() ? roster.toJson() : shown;
      var draft = new Draft(room.topic, data, null, OptionalLong.empty());
      bytes += draft.sizeBytes();
      room.lastMade++;
      room.hasChanged = false;
      long digest = Sha256.of(draft.data()).getLong();
      if (digest == room.storedDigest) {
        room.lastStored = room.lastMade;
        leaveLine(room);
        continue;
      }
      room.storedDigest = digest;
      room.writtenNanos = nowNanos;
      if (roster.count() > 0 || room.roster.hasParts()) oldestRosterFirst.addLast(room);
      else oldestRosterFirst.remove(room);
      long sentBytes = shown.length * roster.count();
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
      } else {
        room.lastStored = room.lastMade;
      }
      leaveLine(room);
    }
  }

  private void leaveLine(OpenRoom room) {
    room.isInLine = false;
    charge(room);
    review(room);
  }
}
