package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Session;
import lantern.sim.Host;
import lantern.sim.Program;
import lantern.sim.Viewer;
import lantern.sim.World;
import lantern.sim.cost.Scoreboard.Count;

/**
 * A page that gives up on a silent replica, and comes back through the balancer. Its timers are the
 * load generator's, and an ordinary {@link Viewer} judges its frames.
 */
final class Onlooker {
  static final int HEARTBEAT_SECONDS = 2;

  private static final long SILENCE_NANOS = SECONDS.toNanos(2 * HEARTBEAT_SECONDS);
  private static final long OPENING_NANOS = SECONDS.toNanos(10);
  private static final long STABLE_NANOS = SECONDS.toNanos(10);
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(500);
  private static final long LONGEST_BACKOFF_NANOS = SECONDS.toNanos(10);
  private static final int MOST_DOUBLINGS = 4;
  private static final int QUICK_TRIES = 3;
  private static final int ROUND_TRIP_EVERY_SECONDS = 5;
  private static final int MOVES_ONCE_IN_SECONDS = 1000;
  private static final long NOT_YET = Long.MAX_VALUE;

  final Viewer viewer;

  private final World world;
  private final FrontBalancer balancer;
  private final Scoreboard scores;
  private final int topics;
  private PaidSocket socket;
  private Host host;
  private int unconfirmed;
  private long liveFromNanos = NOT_YET;
  private long heardAtNanos;
  private int failures;
  private int timeouts;

  Onlooker(World world, List<Topic> topics, FrontBalancer balancer, Scoreboard scores) {
    this.world = world;
    this.viewer = new Viewer(world, topics);
    this.topics = topics.size();
    this.balancer = balancer;
    this.scores = scores;
    int phase = world.random.nextInt(ROUND_TRIP_EVERY_SECONDS);
    world.time.after(
        world.random.nextLong(SECONDS.toNanos(1)),
        () -> {
          dial();
          sweep(phase);
        });
  }

  int topics() {
    return topics;
  }

  void subscribe(Program process, Session session) {
    unconfirmed = topics;
    viewer.attach(process, session);
  }

  void check(Frame frame) {
    viewer.send(frame);
    if (frame instanceof Frame.Subscribed && --unconfirmed == 0) liveFromNanos = nowNanos();
  }

  void noteWrite(PaidSocket from, List<Frame.Published> events, boolean isAskedToWait) {
    long patienceNanos = MILLISECONDS.toNanos(isAskedToWait ? Session.PATIENCE_MILLIS : 0);
    if (from.equals(socket)) heardAtNanos = nowNanos() + patienceNanos;
    for (var event : events) {
      long publishedAtNanos = Backends.publishedAtNanos(event.data());
      boolean isLive = publishedAtNanos >= liveFromNanos;
      scores.delivered(from.shard.port.process.host, nowNanos() - publishedAtNanos, isLive);
    }
  }

  /** The connection has ended against its will. */
  void noteHungUp() {
    scores.add(liveFromNanos == NOT_YET ? Count.TURNED_AWAY : Count.DROPPED, 1);
    detach();
    int doublings = Math.clamp(failures++ - QUICK_TRIES, 0, MOST_DOUBLINGS + 1);
    long ceilingNanos = FIRST_BACKOFF_NANOS << doublings;
    world.time.after(
        world.random.nextLong(Math.min(ceilingNanos, LONGEST_BACKOFF_NANOS)), this::dial);
  }

  private void dial() {
    var port = balancer.connect(host);
    host = port.process.host;
    heardAtNanos = nowNanos();
    socket = new PaidSocket(port, this);
  }

  private void detach() {
    if (nowNanos() - STABLE_NANOS >= liveFromNanos) failures = timeouts = 0;
    balancer.disconnect(host);
    viewer.detach();
    socket = null;
    liveFromNanos = NOT_YET;
  }

  private void sweep(int count) {
    world.time.after(SECONDS.toNanos(1), () -> sweep(count + 1));
    if (socket == null) return;
    boolean isOpen = liveFromNanos != NOT_YET;
    long allowedNanos =
        (isOpen ? SILENCE_NANOS : OPENING_NANOS) << Math.clamp(timeouts - 1, 0, MOST_DOUBLINGS);
    if (nowNanos() - heardAtNanos > allowedNanos) {
      scores.add(Count.TIMED_OUT, 1);
      socket.leave();
      noteHungUp();
      timeouts++;
    } else if (isOpen && world.random.nextInt(MOVES_ONCE_IN_SECONDS) == 0) {
      socket.leave();
      detach();
      dial();
    } else if (isOpen && count % ROUND_TRIP_EVERY_SECONDS == 0) {
      socket.askRoundTrip();
    }
  }

  private long nowNanos() {
    return world.time.nowNanos();
  }
}
