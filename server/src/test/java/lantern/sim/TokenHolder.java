package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;
import lantern.edge.delivery.Start;
import lantern.edge.revocation.Pass;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;

/** A client with one token, which it goes on trying for every topic, revoked or not. */
public final class TokenHolder implements Outlet {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(300);

  /** How many answers and events it has been given, and how many requests it could have made. */
  public int uses;

  public int refusals;

  /** If not, it only keeps a socket open. */
  public boolean makesRequests = true;

  /** Subscriptions that were ended, though its connection was not. */
  public int interruptions;

  public final Set<Region> homesUsed = new HashSet<>();
  public final Set<Region> homesWritten = new HashSet<>();

  final TokenId id;

  private final World world;
  private final Revoker revoker;
  private final List<? extends Host> hosts;
  private final Set<Topic> subscribed = new HashSet<>();
  private Program process;
  private Session session;
  private Pass pass;
  private boolean isOut;

  TokenHolder(World world, Revoker revoker, TokenId id, List<? extends Host> hosts) {
    this.world = world;
    this.revoker = revoker;
    this.id = id;
    this.hosts = hosts;
    keepTrying();
  }

  /** The last that it heard on a socket is that it is revoked. */
  public boolean isOut() {
    return isOut;
  }

  public boolean hasEveryTopic() {
    return session != null && subscribed.containsAll(topicsHere());
  }

  private List<Topic> topicsHere() {
    var homes = process.topology().homesKeptIn(process.host.region);
    return world.topics.stream().filter(it -> homes.contains(it.home())).toList();
  }

  /** Shows its token again on the open connection. */
  public void renew() {
    var earlier = pass;
    guard();
    earlier.close();
  }

  private void guard() {
    pass = revoker.portOf(process).revocations().guard(id, session, () -> {}, _ -> revoked());
  }

  public void disconnect() {
    if (session == null) return;
    session.close();
    session = null;
    subscribed.clear();
    if (pass != null) pass.close();
  }

  private void keepTrying() {
    world.time.after(RETRY_NANOS, this::keepTrying);
    if (process != null && process.hasEnded()) disconnect();
    var next = world.any(hosts).running();
    if (next == null || next.isPaused() || !next.isReady()) return;
    if (makesRequests) request(next);
    if (session != null) return;
    process = next;
    session = process.delivery().open(this, process.nowNanos());
    guard();
    var opened = session;
    topicsHere().forEach(topic -> subscribe(opened, topic));
    for (var part : world.feedParts) {
      if (process.keeps(part.home()) && process.hasFeeds()) subscribe(opened, part);
    }
  }

  private void request(Program at) {
    var requests = revoker.portOf(at).requests();
    if (!requests.fetch(id, () -> request(at))) return;
    for (var home : world.topology.regions()) {
      if (requests.rule(id, home, Use.WRITING) == Ruling.GOOD) {
        homesWritten.add(home);
        revoker.letWrite(id, home);
      }
      switch (requests.rule(id, home, Use.READING)) {
        case GOOD -> {
          uses++;
          homesUsed.add(home);
          revoker.admitted(at, id);
          revoker.served(at, id, home);
        }
        case REVOKED, TOO_OLD, UNDATED -> revoker.refused(id);
        case UNKNOWN -> {}
      }
    }
  }

  private void revoked() {
    revoker.refused(id);
    refusals++;
    isOut = true;
    disconnect();
  }

  private void subscribe(Session on, Topic topic) {
    if (on != null && on.equals(session)) on.subscribe(topic, new Start.Latest());
  }

  private void served(Topic topic) {
    uses++;
    isOut = false;
    subscribed.add(topic);
    homesUsed.add(topic.home());
    revoker.served(process, id, topic.home());
  }

  @Override
  public void send(Frame frame) {
    switch (frame) {
      case Frame.Subscribed it -> served(it.topic());
      case Frame.Published it -> served(it.topic());
      case Frame.Reset it -> served(it.topic());
      case Frame.Failure failure -> {
        var topic = Topic.parseOrPart(failure.topic()).orElseThrow();
        if (failure.code() == ErrorCode.NO_FEED) {
          subscribed.remove(topic);
          return;
        }
        var current = session;
        if (subscribed.remove(topic)) interruptions++;
        world.time.after(RETRY_NANOS, () -> subscribe(current, topic));
      }
      default -> {}
    }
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
