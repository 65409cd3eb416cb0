package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.seal.Seal;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;
import lantern.edge.delivery.Start;
import lantern.edge.delivery.WatchPace;

/** A subscriber that keeps its cursors, resumes anywhere, and checks every frame. */
public final class Viewer implements Outlet {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(300);

  public final List<Frame.Reset> resets = new ArrayList<>();
  public final Map<Region, Frame.Status> statuses = new HashMap<>();

  public int connections;

  private final World world;
  private final List<Topic> topics;
  private final List<Host> hosts;
  private final Map<Topic, Cursor> cursors = new HashMap<>();
  private final Set<Topic> subscribed = new HashSet<>();
  private final Map<Region, Seal> seals = new LinkedHashMap<>();

  /** The homes whose seals this connection has been given. */
  private final Set<Region> sealed = new HashSet<>();

  /** The topics whose values this connection has been sent. */
  private final Set<Topic> valued = new HashSet<>();

  /** The data of each topic's last value on this connection. */
  private final Map<Topic, byte[]> shown = new HashMap<>();

  /** Null unless it watches its topics' values. */
  private final WatchPace pace;

  private Program process;
  private Session session;
  private boolean stalled;
  private int framesThisTurn;

  /** One whose caller opens each {@linkplain #attach session}, and passes it the frames. */
  public Viewer(World world, List<Topic> topics) {
    this(world, topics, List.of(), null);
  }

  Viewer(World world, List<Topic> topics, List<? extends Host> hosts, WatchPace pace) {
    this.pace = pace;
    this.world = world;
    this.topics = topics;
    this.hosts = new ArrayList<>(hosts);
    if (!hosts.isEmpty()) keepConnected();
  }

  public long seq(Topic topic) {
    return cursors.containsKey(topic) ? cursors.get(topic).seq() : 0;
  }

  public boolean hasEverything() {
    return topics.stream().allMatch(this::hasAllOf);
  }

  private boolean isOff(Topic topic) {
    return topic.isPart() && !Feed.isOnAt(world.judge.head(topic));
  }

  private boolean hasAllOf(Topic topic) {
    if (isOff(topic)) return !subscribed.contains(topic);
    return subscribed.contains(topic) && isAtHead(topic);
  }

  boolean hasExchangedSeals() {
    return session != null
        && topics.stream().filter(it -> !isOff(it)).map(Topic::home).allMatch(sealed::contains);
  }

  private boolean isAtHead(Topic topic) {
    var truth = world.judge.newest(topic);
    return new Cursor(truth.last().epoch(), truth.head(topic)).equals(cursors.get(topic));
  }

  /** If it may use a replaced home's old machines, it may use the new ones too. */
  void alsoUse(Replacement replacement) {
    if (hosts.containsAll(replacement.old)) hosts.addAll(replacement.fresh);
  }

  /** It connects again by itself, perhaps to another region. */
  void disconnect() {
    if (session == null) return;
    session.close();
    detach();
  }

  /** Leaves its session, which has yet to find that out. */
  public void detach() {
    session = null;
    subscribed.clear();
    valued.clear();
    shown.clear();
  }

  void stall(boolean stalled) {
    this.stalled = stalled;
    var current = session;
    if (!stalled && current != null) process.input(current::resume);
  }

  /** It takes one write of up to four frames, and then stalls. */
  public void readOnce() {
    stall(false);
    stalled = true;
  }

  /** The topics that it is subscribed to on that process. */
  public List<Topic> topicsOn(Program program) {
    return program.equals(process)
        ? topics.stream().filter(subscribed::contains).toList()
        : List.of();
  }

  private void checkLag(Region home, long millis) {
    if (pace != null && pace != WatchPace.AT_ONCE) return; // It has asked to be kept waiting.
    long asOfNanos = process.host.toTrueNanos(process.nowNanos() - MILLISECONDS.toNanos(millis));
    for (var topic : topicsOn(process)) {
      Judge.require(
          !topic.home().equals(home) || world.judge.isComplete(topic, seq(topic), asOfNanos),
          "a subscriber is never told less lag than it has");
    }
  }

  private void keepConnected() {
    world.time.after(RETRY_NANOS, this::keepConnected);
    if (process != null && (process.hasEnded() || process.isFenced())) disconnect();
    var next = session == null ? world.any(hosts).running() : null;
    if (next == null || next.isPaused() || !next.isReady()) return;
    attach(next, next.delivery().open(this, next.nowNanos()));
  }

  /** Subscribes to its topics, from its cursors. */
  public void attach(Program on, Session opened) {
    process = on;
    session = opened;
    connections++;
    if (world.sealJudge.isOn) showSeals();
    topics.forEach(topic -> subscribe(session, topic));
  }

  private void showSeals() {
    sealed.clear();
    String list = String.join(",", seals.values().stream().map(Seal::text).toList());
    session.showSeals(process.seals(), process.seals().read(list));
  }

  private void subscribe(Session on, Topic topic) {
    if (!on.equals(session)) return;
    if (!process.mayBeAskedFor(topic.home()) || (topic.isPart() && !process.hasFeeds())) {
      world.time.after(RETRY_NANOS, () -> subscribe(on, topic));
      return;
    }
    Start start =
        cursors.containsKey(topic) ? new Start.After(cursors.get(topic)) : new Start.First();
    on.subscribe(topic, pace == null ? start : new Start.Newest(start, pace, null, true));
  }

  private boolean isJust(Frame.Reset reset) {
    var topic = reset.topic();
    var epoch = cursors.getOrDefault(topic, reset.at()).epoch();
    return switch (reset.reason()) {
      case EXPIRED -> world.judge.truth(topic, epoch).mayBeRefused(topic, seq(topic) + 1);
      case UNKNOWN_CURSOR -> !epoch.equals(reset.at().epoch());
      case REQUESTED ->
          epoch.equals(reset.at().epoch())
              && world.judge.truth(topic, epoch).lastReset(topic, reset.at().seq()) > seq(topic);
    };
  }

  /** Whether the head that a subscription starts under proves that its cursor will not do. */
  private boolean isOwedReset(Topic topic, Cursor at, long head) {
    if (!cursors.getOrDefault(topic, at).epoch().equals(at.epoch())) return true;
    return head > at.seq()
        && world.judge.truth(topic, at.epoch()).lastReset(topic, head) > at.seq();
  }

  /** With no cursor, it may have met a replica that the first switch has yet to reach. */
  private void toldOff(Topic part) {
    Judge.require(
        world.judge.historyIsLost
            || !cursors.containsKey(part)
            || world.judge.mayHaveBeenOffSince(part, cursors.get(part)),
        "a reader is told no_feed only if the feed has been off since its cursor");
    world.count("readers told that a feed is off");
  }

  @Override
  public boolean hasRoom() {
    return framesThisTurn < 4;
  }

  @Override
  public boolean flush() {
    framesThisTurn = 0;
    return !stalled;
  }

  /** A gateway's file may give the id that it uses to a new machine, so this goes by its links. */
  private boolean isServedByAnOldMachineOf(Region home) {
    if (!process.host.region.equals(home)) return false;
    if (!(process.host instanceof GatewayHost gateway)) return isOld(process.host);
    var used = gateway.report().replica();
    return process.ends.stream()
        .anyMatch(it -> isOld(it.remote) && used.equals(Optional.of(it.remote.id)));
  }

  private static boolean isOld(Host host) {
    return host instanceof Machine machine && machine.isOld;
  }

  private void requireQuiet(Topic topic, Cursor head, Epoch since) {
    if (since.equals(Epoch.NONE) || world.judge.historyIsLost) return;
    Judge.require(
        world.judge.truth(topic, head.epoch()).isQuietSince(since, topic, head.seq()),
        "a topic is said to be quiet since an epoch only if no later one has edited it");
  }

  @Override
  public void send(Frame frame) {
    framesThisTurn++;
    var judge = world.judge;
    switch (frame) {
      case Frame.Subscribed(Topic topic, Cursor at, long head, Epoch quietSince, _) -> {
        requireQuiet(topic, new Cursor(at.epoch(), head), quietSince);
        Judge.require(
            subscribed.add(topic) && at.seq() == seq(topic), "a subscription starts at its cursor");
        Judge.require(
            judge.historyIsLost || !isOwedReset(topic, at, head),
            "a reset that is owed comes first");
        Judge.require(!Feed.isOff(topic, at.seq()), "a feed that is off gives no cursor");
        cursors.put(topic, at);
      }
      case Frame.Published event -> {
        var topic = event.topic();
        Judge.require(
            subscribed.contains(topic) && event.seq() == seq(topic) + 1,
            "a subscriber sees no gap and no repeat");
        Judge.require(
            judge.historyIsLost
                || judge
                    .truth(topic, cursors.get(topic).epoch())
                    .event(topic, event.seq())
                    .data()
                    .equals(Batches.name(event.data())),
            "a subscriber gets the event that has that number");
        cursors.put(topic, new Cursor(cursors.get(topic).epoch(), event.seq()));
        world.count(topic.isPart() ? "events delivered in feeds" : "events delivered");
      }
      case Frame.Reset reset -> {
        requireQuiet(reset.topic(), reset.at(), reset.quietSince());
        Judge.require(
            judge.historyIsLost || isJust(reset), "a cursor is reset only for the reason given");
        boolean wasSubscribed = !subscribed.add(reset.topic());
        Judge.require(
            judge.historyIsLost
                || !wasSubscribed
                || !judge.isEarlier(
                    reset.topic(), reset.at().epoch(), cursors.get(reset.topic()).epoch()),
            "a subscriber is never taken back to an earlier epoch");
        Judge.require(
            !Feed.isOff(reset.topic(), reset.at().seq()), "a feed that is off gives no cursor");
        cursors.put(reset.topic(), reset.at());
        world.trace(process.host + " sends " + reset);
        resets.add(reset);
        world.count("subscribers reset");
      }
      case Frame.Watching(Topic topic, _) -> {
        Judge.require(subscribed.add(topic), "a watch is answered once");
        shown.remove(topic);
      }
      case Frame.Delta delta -> {
        var topic = delta.topic();
        Judge.require(subscribed.contains(topic), "a watch is answered first");
        var held = cursors.put(topic, delta.at());
        shown.put(topic, ValueJudge.rebuild(judge, held, shown.get(topic), delta));
        world.count("values delivered");
        world.count("deltas delivered");
      }
      case Frame.Latest latest -> {
        Judge.require(subscribed.contains(latest.topic()), "a watch is answered first");
        var held = cursors.put(latest.topic(), latest.at());
        shown.put(latest.topic(), latest instanceof Frame.Value value ? value.data() : null);
        // One that moves to an old home which is not yet fenced is served as that home's client.
        boolean hasMovedBack =
            valued.add(latest.topic())
                && held != null
                && judge.isOfOlderMachines(latest.at().epoch(), held.epoch())
                && isServedByAnOldMachineOf(latest.topic().home());
        ValueJudge.check(judge, hasMovedBack ? null : held, latest);
        world.count(latest instanceof Frame.Value ? "values delivered" : "values missing");
      }
      case Frame.Failure failure -> {
        var topic = Topic.parseOrPart(failure.topic()).orElseThrow();
        if (failure.code() == ErrorCode.NO_FEED) toldOff(topic);
        var current = session;
        subscribed.remove(topic);
        world.time.after(RETRY_NANOS, () -> subscribe(current, topic));
      }
      case Frame.Status status -> {
        statuses.put(status.home(), status);
        status.lagMillis().ifPresent(millis -> checkLag(status.home(), millis));
      }
      case Frame.NewSeal(Seal seal) -> {
        world.sealJudge.replaced(seals.put(seal.home(), seal), seal);
        sealed.add(seal.home());
      }
      case Frame.Unsubscribed _, Frame.Authed _, Frame.Ping _ -> {}
    }
  }
}
