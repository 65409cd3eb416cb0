package lantern.edge.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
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
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** The members that one of the port's threads has. With none, it sends nothing. */
public final class Presence {

  private static final long REVIEW_NANOS = SECONDS.toNanos(1);

  private record TabName(Topic roster, String name) {
    TabName(Tab tab) {
      this(tab.room.roster, tab.name);
    }
  }

  final PresenceMeters meters;

  /** The connections that are in some room. */
  final Set<Attendee> attendees = new LinkedHashSet<>();

  private final Supplier<Topology> topology;
  private final PublishService publisher;
  private final RandomGenerator random;
  private final Runnable wake;
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();
  private final Map<LaneId, LaneNotes> lanes = new LinkedHashMap<>();
  private final Map<TabName, Tab> ended = new HashMap<>();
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

  Tab add(
      Attendee owner, Topic roster, String name, String rest, Runnable giveBack, long joinedNanos) {
    LaneNotes notes =
        lanes.compute(
            roster.lane(topology.get()),
            (lane, known) ->
                known != null && !known.isFinished()
                    ? known
                    : new LaneNotes(
                        this, MemberNote.addressOf(lane, topology.get()), random.nextLong()));
    var tab = new Tab(owner, notes.room(roster), name, rest, giveBack, ++lastSerial, joinedNanos);
    // First, so that the room does not empty in between.
    tab.room.oldestFirst.add(tab);
    dismiss(ended.get(new TabName(tab)));
    notes.noteChange(tab.room);
    count(1);
    return tab;
  }

  void remove(Tab tab) {
    ended.remove(new TabName(tab), tab);
    tab.room.oldestFirst.remove(tab);
    tab.room.notes.noteChange(tab.room);
    tab.giveBack.run();
    count(-1);
  }

  /** Its connection has ended, so it gives way if the same tab returns here. */
  void noteEnded(Tab tab) {
    dismiss(ended.put(new TabName(tab), tab));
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

  private static void dismiss(@Nullable Tab former) {
    if (former != null) former.owner.leave(former);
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
