package lantern.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;
import lantern.edge.presence.Attendee;
import lantern.edge.presence.RosterWatches;

/** A tab in one room, which joins again wherever it reconnects. Its state is a rising number. */
public final class Guest {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(300);
  private static final String TAB = "\"tab\"";
  private static final Pattern COUNT = Pattern.compile("\"count\":(\\d+)");
  private static final Pattern MEMBER =
      Pattern.compile("\\{\"user\":\"(\\w+)\",\"id\":\"tab\",\"info\":null,\"state\":(\\d+)}");

  public final String user;
  public final Set<String> everSeen = new HashSet<>();

  /** Of its last roster. */
  public Map<String, Integer> states = Map.of();

  public int count;
  public int rosters;
  public Frame.Failure refusal;

  final Topic room;
  int state;
  Program process;

  /** When it joined on this connection, unless it has since been refused. */
  Long joinedNanos;

  /** When it told a process that it had left. */
  Long leftNanos;

  Long goneNanos;

  private final NavigableMap<Long, Integer> statesSent = new TreeMap<>();
  private Set<String> listedOnThisConnection = Set.of();

  private final World world;
  private final Gathering gathering;
  private List<? extends Host> hosts;
  private Session session;
  private Socket wire;
  private RosterWatches watches;
  private boolean isIn = true;
  private boolean hasJoined;

  Guest(World world, Gathering gathering, Topic room, String user, List<? extends Host> hosts) {
    this.world = world;
    this.gathering = gathering;
    this.room = room;
    this.user = user;
    this.hosts = hosts;
    keepJoined();
  }

  public void changeState() {
    if (!isIn) return;
    state++;
    hasJoined = false;
  }

  public void leave() {
    if (isIn && session != null) {
      watches.attendee.leave(room, TAB);
      leftNanos = world.time.nowNanos();
    }
    vanish(true);
  }

  /** It reconnects, and leaves before it has joined again. */
  public void leaveThrough(Host host) {
    if (!isIn) return;
    disconnect();
    connect(host.running());
    leave();
  }

  /** Its own connection stays in the room. */
  public void leaveOnASecondConnection(Host host) {
    var second = new Socket();
    var other = host.running().delivery().open(second, host.nowNanos());
    second.own = watchesOn(host.running(), other, second);
    second.own.attendee.leave(room, TAB);
    other.close();
  }

  /**
   * Opens a connection whose packets are then held up, so it has yet to join there.
   *
   * @return delivers its join at last, and then its close
   */
  public Runnable abandonBeforeJoining(Host host) {
    var old = new Socket();
    old.isAbandoned = true;
    var other = host.running().delivery().open(old, host.nowNanos());
    old.own = watchesOn(host.running(), other, old);
    String firstState = String.valueOf(state);
    return () -> {
      old.own.attendee.noteHeard();
      old.own.attendee.join(room, TAB, firstState);
      world.runFor(ofMillis(200));
      other.close();
      old.own.attendee.end(true);
    };
  }

  /**
   * Its path loses packets, so it gives its connection up and dials that host.
   *
   * @return delivers what TCP was still sending on the old connection: a change of state, and a
   *     pong
   */
  public Runnable abandonFor(Host host) {
    var old = watches.attendee;
    String staleState = String.valueOf(++state);
    int lastProbe = old.lastProbe();
    statesSent.put(world.time.nowNanos(), state);
    wire.isAbandoned = true;
    session = null;
    joinedNanos = null;
    listedOnThisConnection = Set.of();
    hosts = List.of(host);
    return () -> {
      old.noteHeard();
      old.join(room, TAB, staleState);
      old.noteAnswer(lastProbe);
      old.end(true);
    };
  }

  /**
   * @param silently its process sees no close, and gets no answer
   */
  public void vanish(boolean silently) {
    if (!silently) disconnect();
    if (isIn) goneNanos = world.time.nowNanos();
    isIn = false;
  }

  /** It connects again by itself. */
  public void disconnect() {
    if (session == null) return;
    session.close();
    session = null;
    joinedNanos = null;
    listedOnThisConnection = Set.of();
    watches.attendee.end(true);
  }

  public void moveTo(Host host) {
    hosts = List.of(host);
    disconnect();
  }

  boolean isIn() {
    return isIn;
  }

  boolean isListable() {
    return isIn && joinedNanos != null;
  }

  int stateSentBy(long nanos) {
    return statesSent.floorEntry(nanos).getValue();
  }

  boolean sees(Map<String, Integer> right) {
    return count == right.size() && states.equals(count > 50 ? Map.of() : right);
  }

  private void keepJoined() {
    if (!isIn) return;
    world.time.after(RETRY_NANOS, this::keepJoined);
    if (process != null && process.hasEnded()) disconnect();
    if (session == null) connect(world.any(hosts).running());
    if (session == null || hasJoined || process.isPaused()) return;
    hasJoined = true;
    watches.attendee.noteHeard();
    if (joinedNanos == null) joinedNanos = world.time.nowNanos();
    statesSent.put(world.time.nowNanos(), state);
    watches.attendee.join(room, TAB, String.valueOf(state));
  }

  private void connect(Program next) {
    if (next == null || next.isPaused() || !next.isReady()) return;
    process = next;
    hasJoined = false;
    wire = new Socket();
    session = process.delivery().open(wire, process.nowNanos());
    watches = wire.own = watchesOn(process, session, wire);
  }

  private RosterWatches watchesOn(Program on, Session opened, Socket socket) {
    var port = gathering.portOf(on);
    return new RosterWatches(port, opened, socket, person(), port.nextSerial(), on.nowNanos());
  }

  /** One connection. Nothing that is sent on an abandoned one arrives. */
  private final class Socket implements Outlet, RosterWatches.Wire {
    RosterWatches own;
    boolean isAbandoned;

    @Override
    public boolean withholds(Frame.Latest latest) {
      return own.withholds(latest);
    }

    @Override
    public void putRoster(Topic topic, byte[] json) {
      if (!isAbandoned) Guest.this.putRoster(topic, json);
    }

    @Override
    public void putRefusedJoin(Frame.Failure why) {
      if (!isAbandoned) Guest.this.putRefusedJoin(why);
    }

    @Override
    public void probe() {
      if (!isAbandoned) Guest.this.probe();
    }

    @Override
    public Runnable tryKeepPastClose(Topic topic, int bytes) {
      return () -> {};
    }

    @Override
    public void send(Frame frame) {
      Judge.require(
          own.takes(frame) || frame instanceof Frame.Status || frame instanceof Frame.Ping,
          "no client hears of a hidden topic");
    }

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public boolean flush() {
      return true;
    }
  }

  private Attendee.Person person() {
    return new Attendee.Person('"' + user + '"', "null");
  }

  private void putRoster(Topic topic, byte[] json) {
    String text = new String(json, UTF_8);
    count = Integer.parseInt(COUNT.matcher(text).results().findFirst().orElseThrow().group(1));
    states = new TreeMap<>();
    MEMBER
        .matcher(text)
        .results()
        .forEach(it -> states.put(it.group(1), Integer.valueOf(it.group(2))));
    Judge.require(
        topic.equals(room) && states.size() == (count > 50 ? 0 : count),
        "a roster lists each tab once, or has only a count");
    Judge.require(text.startsWith("{\"count\":"), "no client is sent a handover");
    gathering.shown(room, states);
    gathering.judge.sent(this, listedOnThisConnection);
    listedOnThisConnection = states.keySet();
    everSeen.addAll(states.keySet());
    rosters++;
  }

  private void putRefusedJoin(Frame.Failure why) {
    refusal = why;
    joinedNanos = null;
    hasJoined = false;
  }

  private void probe() {
    var asked = session;
    int number = watches.attendee.lastProbe();
    world.time.after(
        MILLISECONDS.toNanos(50),
        () ->
            process.input(
                () -> {
                  if (!isIn || asked == null || !asked.equals(session)) return;
                  watches.attendee.noteHeard();
                  watches.attendee.noteAnswer(number);
                }));
  }
}
