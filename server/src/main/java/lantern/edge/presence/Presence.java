package lantern.edge.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.meter.PresenceMeters;
import lantern.base.presence.MemberNote;
import lantern.base.presence.StoredRoster;
import lantern.base.topic.Sha256;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** The members that one of the port's threads has. With none, it sends nothing. */
public final class Presence {

  private static final long REVIEW_NANOS = SECONDS.toNanos(1);

  /**
   * A stored roster, read once for all the members who are sent it in a row.
   *
   * @param digest of what they are shown
   */
  record Reading(byte[] data, StoredRoster roster, byte[] shown, long digest) {}

  final PresenceMeters meters;

  /** The connections that are in some room. */
  final Set<Attendee> attendees = new LinkedHashSet<>();

  private final Supplier<Topology> topology;
  private final PublishService publisher;
  private final RandomGenerator random;
  private final Runnable wake;
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();
  private final Map<LaneId, LaneNotes> lanes = new LinkedHashMap<>();
  private @Nullable Reading lastRead;
  private long lastSerial;
  private int tabs;
  private long nowNanos;
  private long reviewedNanos;

  /**
   * @param wake asks, from any thread, for a call to {@link #work} soon
   */
  public Presence(
      Supplier<Topology> topology,
      PublishService publisher,
      PresenceMeters meters,
      RandomGenerator random,
      Runnable wake,
      long nowNanos) {
    this.topology = topology;
    this.publisher = publisher;
    this.meters = meters;
    this.random = random;
    this.wake = wake;
    this.nowNanos = nowNanos;
    this.reviewedNanos = nowNanos;
  }

  /** Call it before delivering, and at least every 100 ms. */
  public void work(long nowNanos) {
    this.nowNanos = nowNanos;
    if (lanes.isEmpty() && attendees.isEmpty()) return;
    for (Runnable answer; (answer = answers.poll()) != null; ) answer.run();
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) review();
    for (LaneNotes lane : lanes.values()) lane.sendIfDue(nowNanos);
  }

  long nowNanos() {
    return nowNanos;
  }

  int tabs() {
    return tabs;
  }

  /** Take one for each connection as it opens, whether or not it will join a room. */
  public long nextSerial() {
    return ++lastSerial;
  }

  Tab.Arrival nextArrival() {
    return new Tab.Arrival(nextSerial(), nowNanos);
  }

  /** Null if it is no roster. */
  @Nullable Reading read(byte[] data) {
    if (lastRead != null && Arrays.equals(lastRead.data, data)) return lastRead;
    if (!(StoredRoster.parse(data) instanceof StoredRoster roster)) return null;
    byte[] shown = roster.forClients().toJson();
    lastRead = new Reading(data, roster, shown, Sha256.of(shown).getLong());
    return lastRead;
  }

  /** The caller must add a tab to it, or a leave. */
  LocalRoom room(Topic roster) {
    LaneNotes notes =
        lanes.compute(
            roster.lane(topology.get()),
            (lane, known) ->
                known != null && !known.isFinished()
                    ? known
                    : new LaneNotes(
                        this, MemberNote.addressOf(lane, topology.get()), random.nextLong()));
    return notes.room(roster);
  }

  /** Of two connections of one tab, the one that joined earlier gives way. */
  void add(Tab tab) {
    Tab other = tab.room.oldestFirst.get(tab.name);
    boolean isLater = other == null || tab.arrival.serial() > other.arrival.serial();
    if (isLater) tab.room.oldestFirst.put(tab.name, tab);
    if ((isLater ? other : tab) instanceof Tab earlier) {
      earlier.giveBack.run();
      earlier.owner.giveWay(earlier);
    } else {
      count(1);
    }
    tab.room.notes.noteChange(tab.room);
  }

  /**
   * @param hasLeft it has gone for certain, so its earlier connections must not outlast it
   */
  void remove(Tab tab, boolean hasLeft) {
    tab.room.oldestFirst.remove(tab.name);
    count(-1);
    if (hasLeft) {
      tab.room.notes.noteLeave(tab, nowNanos);
    } else {
      tab.room.notes.noteChange(tab.room);
      tab.giveBack.run();
    }
  }

  void send(Draft note, Consumer<Outcome> answer) {
    Consumer<List<Outcome>> onThisThread =
        outcomes -> {
          answers.add(() -> answer.accept(outcomes.getFirst()));
          wake.run();
        };
    if (topology.get().has(note.topic().home())) {
      publisher.publish(List.of(note), nowNanos, onThisThread);
    } else {
      onThisThread.accept(List.of(Outcome.Refused.HOME_UNREACHABLE));
    }
  }

  private void count(int more) {
    tabs += more;
    meters.members.add(more);
  }

  private void review() {
    reviewedNanos = nowNanos;
    for (Attendee attendee : List.copyOf(attendees)) attendee.review();

    lanes.values().removeIf(LaneNotes::isFinished);
  }
}
