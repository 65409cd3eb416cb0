package lantern.replication.publish;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Switches {@link Feed feeds}, and gives events their numbers in them, for one batch. */
final class Labeller {
  /** A part this near the end of its range moves on. No batch has so many events. */
  private static final long LAST_NUMBERS = 1 << 20;

  /** A part of a feed, as the batch leaves it. */
  static final class Part {
    private final Topic topic;
    private long head;

    /** The batch holds its reset, which tells readers of the gap, and none of its events. */
    private boolean isSwitched;

    private Part(Topic topic, long head) {
      this.topic = topic;
      this.head = head;
      if (Feed.isOnAt(head) && !Feed.isOnAt(head + LAST_NUMBERS)) {
        flip();
        if (mayBeTurnedOn()) flip();
      }
    }

    private boolean mayBeTurnedOn() {
      return head < Draft.MAX_RESET_SEQ;
    }

    private void flip() {
      head = Feed.switchedFrom(head);
      isSwitched = true;
    }
  }

  private final LaneIndex index;
  private final Map<String, @Nullable Part[]> byPrefix = new LinkedHashMap<>();
  private final @Nullable Part[] marks = new Part[Feed.PARTS];

  /** The highest that each part has seen, where this batch raises it. */
  private final Map<Topic, Long> tickets = new LinkedHashMap<>();

  Labeller(LaneIndex index) {
    this.index = index;
  }

  /** Takes a {@link Draft#switching switch}. One that changes nothing counts as a duplicate. */
  Outcome answer(Draft draft, Epoch epoch, Rations topics) {
    Part part;
    Part mark;
    long lastTicket;
    var record = draft.topic().ownerRecord();
    try {
      lastTicket = tickets.get(record) instanceof Long known ? known : index.lastSeq(record);
      mark = markFor(draft.topic());
      part = partOf(Feed.ofPart(draft.topic()).prefix(), Feed.partNumberOf(draft.topic()));
    } catch (UncheckedIOException unreadable) {
      return Outcome.Refused.OVERLOADED;
    }
    boolean changes = draft.turnsOn() != Feed.isOnAt(part.head);
    // A port of 0.8.0 takes no ticket.
    long ticket = draft.seq().orElse(lastTicket);
    if (changes && ticket < lastTicket) return new Outcome.Owned(lastTicket);
    if (changes && draft.turnsOn() && !part.mayBeTurnedOn()) return new Outcome.WrongSeq(part.head);
    if (part.head == 0 && (changes || lastTicket == 0)) {
      if (!topics.admits(part.topic)) return Outcome.Refused.TOO_MANY_TOPICS;
      topics.charge(part.topic, 1 + Ownership.HEADS);
    }
    // A call that changes nothing must still outrank an earlier one that is on its way.
    if (ticket > lastTicket) tickets.put(record, ticket);
    if (changes) part.flip();
    if (changes && mark.head == 0) mark.flip();
    return new Outcome.Stored(new Cursor(epoch, part.head), !changes);
  }

  /**
   * The parts that are on and show this topic. Ask before the topic's drafts are numbered, so that
   * none is stored without its label.
   *
   * @throws UncheckedIOException if the disk cannot say
   */
  List<Part> showing(Topic topic) {
    if (markFor(topic).head == 0 || topic.isHidden()) return List.of();
    int number = Feed.partNumberOf(topic);
    var ofHome = partOf(topic.home().name(), number);
    // The pattern a/b/* does not cover the topic a/b, so neither does the feed.
    boolean isBelowProject = topic.project().length() < topic.name().length();
    var ofProject = isBelowProject ? partOf(topic.project(), number) : null;
    if (ofProject == null || !Feed.isOnAt(ofProject.head))
      return Feed.isOnAt(ofHome.head) ? List.of(ofHome) : List.of();
    return Feed.isOnAt(ofHome.head) ? List.of(ofProject, ofHome) : List.of(ofProject);
  }

  /** Call it for each event in the batch's order, once every draft has its outcome. */
  static Numbered labelled(Numbered event, List<Part> parts) {
    if (parts.isEmpty()) return event;
    var places = new ArrayList<Numbered.Place>(parts.size());
    for (var part : parts) {
      if (!part.isSwitched) places.add(new Numbered.Place(part.topic, ++part.head));
    }
    return event.in(places);
  }

  /** The resets that switch parts, and those that record their tickets. */
  List<Numbered> switches() {
    var resets = new ArrayList<Numbered>(0);
    for (var parts : byPrefix.values()) {
      for (var part : parts) {
        if (part != null && part.isSwitched)
          resets.add(new Numbered(part.topic, part.head, null, new byte[0]));
      }
    }
    tickets.forEach(
        (record, ticket) -> resets.add(new Numbered(record, ticket, null, new byte[0])));
    return resets;
  }

  /**
   * A hidden part, which is turned on with the first of its number in any of the home's feeds.
   * Until then no event needs its project's part looked up.
   */
  private Part markFor(Topic topic) {
    int number = Feed.partNumberOf(topic);
    if (marks[number] instanceof Part known) return known;
    var mark = partOf(topic.home() + "/" + Topic.HIDDEN, number);
    marks[number] = mark;
    return mark;
  }

  private Part partOf(String prefix, int number) {
    var parts = byPrefix.computeIfAbsent(prefix, _ -> new Part[Feed.PARTS]);
    if (parts[number] instanceof Part known) return known;
    var topic = new Feed(prefix).part(number);
    var part = new Part(topic, index.lastSeq(topic));
    parts[number] = part;
    return part;
  }
}
