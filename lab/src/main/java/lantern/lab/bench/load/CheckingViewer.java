package lantern.lab.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.load.RunPlan.Address;
import lantern.lab.bench.load.RunPlan.Site;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.workload.Stamp;
import org.jspecify.annotations.Nullable;

/** One browser, over all its connections. It checks and times each event that it gets. */
final class CheckingViewer {
  private static final long SILENCE_MAX_MICROS = 35 * Crew.MICROS_A_SECOND;
  private static final int TRIES_IN_OWN_REGION = 3;

  /** How a viewer connects and reads. */
  enum Habit {
    WEBSOCKET,
    EVENT_STREAM,
    /** In a stall, half of these read nothing, and half one small buffer a second. */
    SLOW
  }

  final Audience crew;
  final int id;
  final List<CheckedTopic> subscriptions = new ArrayList<>();

  /** Nchan's position over all of a connection's channels. */
  @Nullable String lastMessageId;

  private final int site;
  private final Habit habit;
  private @Nullable ViewerSession session;
  private int replica;
  private int failures;
  private int sweeps;
  private boolean shakingHands;
  private boolean opening;
  private boolean away;
  private boolean stalled;
  private boolean broken;
  private long heardMicros;
  private long liveFromMicros;
  private long returnedMicros;
  private long caughtUpMicros;

  CheckingViewer(Audience crew, int id, int site, Habit habit, int[] topics) {
    this.crew = crew;
    this.id = id;
    this.site = site;
    this.habit = habit;
    this.replica = id;
    for (int topic : topics) subscriptions.add(new CheckedTopic(topic));
  }

  /** False if the viewer no longer wants to. */
  boolean connect() {
    if (away || session != null) return false;
    subscriptions.removeIf(subscription -> subscription.leaving);
    subscriptions.forEach(subscription -> subscription.confirmed = false);
    ViewerSession next =
        switch (crew.setting.plan().dialect()) {
          case LANTERN ->
              habit == Habit.EVENT_STREAM
                  ? new LanternSession.EventStream(this)
                  : new LanternSession.Socket(this);
          case NATS -> new NatsSession(this);
          case NCHAN -> new NchanSession(this);
        };
    session = next;
    shakingHands = true;
    opening = true;
    heardMicros = crew.now();
    next.dial(address());
    return true;
  }

  private Address address() {
    List<Site> sites = crew.setting.plan().sites();
    List<Address> replicas = sites.get(site).view();
    if (failures > TRIES_IN_OWN_REGION) {
      replicas = sites.stream().flatMap(any -> any.view().stream()).toList();
    }
    boolean pinned = habit == Habit.SLOW && failures == 0;
    int among =
        Math.min(replicas.size(), pinned ? crew.workload.slow().replicas() : replicas.size());
    return replicas.get(replica % among);
  }

  boolean slow() {
    return habit == Habit.SLOW;
  }

  boolean subscribed() {
    return session != null && subscriptions.stream().allMatch(any -> any.confirmed);
  }

  /** The subscriptions that are owed every acknowledged event. */
  Stream<CheckedTopic> held() {
    return subscriptions.stream().filter(any -> any.epoch != null && !any.leaving);
  }

  void beAway(boolean nowAway, long nowMicros) {
    if (away == nowAway || slow()) return;
    away = nowAway;
    if (away) {
      recordCatchUp();
      hangUp();
    } else {
      returnedMicros = nowMicros;
      caughtUpMicros = nowMicros;
      crew.enqueue(this);
    }
  }

  /** Only a later moment can tell which replayed event was the last. */
  void recordCatchUp() {
    if (returnedMicros == 0 || !subscribed()) return;
    crew.tally.record(Time.CATCH_UP, caughtUpMicros - returnedMicros);
    returnedMicros = 0;
  }

  /** Churn: reconnects by choice, to another replica. */
  void move() {
    if (slow() || !subscribed()) return;
    hangUp();
    crew.enqueue(this);
  }

  /** Churn: closes one board and opens another. */
  void switchTo(int topic) {
    if (!(session instanceof LanternSession.Socket socket) || slow() || !subscribed()) return;
    CheckedTopic old = subscriptions.getFirst();
    if (old.leaving || old.topic == crew.catalog.board() || find(topic) != null) return;
    old.leaving = true;
    var next = new CheckedTopic(topic);
    subscriptions.add(next);
    socket.replace(old, next);
  }

  void stall(boolean nowStalled) {
    if (!slow()) return;
    stalled = nowStalled;
    heardMicros = crew.now();
    if (session != null) session.stall(stalled);
  }

  void sweep(long nowMicros) {
    if (session == null) return;
    if (stalled) {
      if (id / crew.workload.slow().replicas() % 2 == 1) session.sip();
    } else if (nowMicros - heardMicros > SILENCE_MAX_MICROS) {
      session.close();
    } else if (session instanceof LanternSession.Socket socket && isRoundTripDue() && !opening) {
      socket.askRoundTrip();
    }
  }

  /** Sweeps come once a second. Viewers' ids spread their round trips over the period. */
  private boolean isRoundTripDue() {
    int periodS = crew.workload.viewers().roundTripS();
    return periodS > 0 && (id + ++sweeps) % periodS == 0;
  }

  private void hangUp() {
    ViewerSession old = session;
    detach();
    broken = false;
    if (old != null) old.close();
  }

  private void detach() {
    session = null;
    replica +=
        1
            + crew.random.nextInt(
                Math.max(1, crew.setting.plan().sites().get(site).view().size() - 1));
    finishOpening();
  }

  private void finishOpening() {
    finishHandshakes();
    opening = false;
  }

  private void finishHandshakes() {
    if (shakingHands) crew.opened();
    shakingHands = false;
  }

  // What follows is called by the session.

  boolean uses(ViewerSession candidate) {
    return candidate.equals(session);
  }

  void closed() {
    boolean served = subscriptions.stream().anyMatch(any -> any.confirmed);
    crew.tally.add(served ? Count.DROPPED : Count.TURNED_AWAY, 1);
    broken |= served;
    failures = served ? 0 : failures + 1;
    detach();
    crew.after(crew.random.nextInt(100 << Math.min(failures, 5)), () -> crew.enqueue(this));
  }

  void heard() {
    heardMicros = crew.now();
    finishHandshakes();
  }

  void confirmed() {
    if (!opening || !subscribed()) return;
    finishOpening();
    failures = 0;
    liveFromMicros = heardMicros;
    if (returnedMicros != 0 && caughtUpMicros == returnedMicros) caughtUpMicros = heardMicros;
    crew.tally.add(Count.CONNECTED, 1);
  }

  @Nullable CheckedTopic find(int topic) {
    for (int i = 0; i < subscriptions.size(); i++) {
      if (subscriptions.get(i).topic == topic) return subscriptions.get(i);
    }
    return null;
  }

  /** For a server that numbers nothing, and confirms a connection's topics all at once. */
  void confirmAll() {
    for (CheckedTopic subscription : subscriptions) subscription.subscribed("", subscription.seq);
    confirmed();
  }

  /** For a server that numbers nothing. */
  void unnumberedEvent(byte[] frame, int from, int to) {
    Stamp stamp = Stamp.read(frame, from, to);
    if (stamp == null) report(new Violation(Kind.CORRUPT, "an event's data changed"));
    else event(stamp.topic(), stamp.serial(), stamp);
  }

  void event(int topic, int seq, @Nullable Stamp stamp) {
    CheckedTopic subscription = find(topic);
    if (subscription == null || !subscription.confirmed) {
      report(new Violation(Kind.UNASKED, "topic " + topic + " #" + seq));
    } else if (stamp == null || stamp.topic() != topic) {
      report(new Violation(Kind.CORRUPT, "topic " + topic + " #" + seq));
    } else {
      report(subscription.event(seq, stamp));
      time(topic, stamp.scheduledMicros());
    }
  }

  private void time(int topic, long scheduledMicros) {
    crew.tally.add(Count.DELIVERED, 1);
    if (slow()) return;
    if (!opening && scheduledMicros >= liveFromMicros) {
      String pair = crew.pairs[site][crew.catalog.home(topic)];
      crew.tally.recordDelivery(pair, heardMicros - scheduledMicros);
      if (!crew.restless) crew.tally.record(Time.STAYED, heardMicros - scheduledMicros);
      return;
    }
    crew.tally.add(Count.REPLAYED, 1);
    if (!opening && scheduledMicros < returnedMicros) caughtUpMicros = heardMicros;
    if (broken) crew.tally.record(Time.RESUMED, heardMicros - scheduledMicros);
  }

  void report(@Nullable Violation violation) {
    if (violation == null) return;
    String where = session == null ? "" : " at " + session.address;
    crew.tally.violated(
        new Violation(violation.kind(), "viewer " + id + where + ": " + violation.detail()));
  }
}
