package lantern.remote;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import lantern.cluster.Region;
import lantern.cluster.Topology;
import lantern.peer.Endpoint;
import lantern.peer.Link;
import lantern.peer.WireReader;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.topic.Freshness;
import lantern.topic.Freshness.Standing;
import lantern.topic.Topics;

/** Serves some of a replica's gateways. Like the client port, it needs nothing of consensus. */
public final class GatewayService implements Endpoint {
  private static final long PROGRESS_EVERY_NANOS = MILLISECONDS.toNanos(50);
  private static final long BATCH_NANOS = MILLISECONDS.toNanos(2);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(60_000);
  private static final int MAX_LINKS = 500;

  /**
   * The replica. All of it is safe on any thread.
   *
   * @param gateways how many use the replica, through this service and any others
   */
  public record Source(
      Topology topology,
      Topics topics,
      Freshness freshness,
      TimedPublisher publisher,
      Supplier<Fitness> fitness,
      IntSupplier gateways) {}

  /** A {@link lantern.publish.Publisher} whose time limits began before it was called. */
  public interface TimedPublisher {
    void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer);
  }

  /** A gateway that uses this replica. */
  public record Attached(String name, Census census, int topics) {}

  private final Source source;
  private final Inbox inbox;
  private final Fanout fanout;
  private final Map<Link, Downstream> gateways = new LinkedHashMap<>();
  private long progressAtNanos;
  private volatile List<Attached> attached = List.of();

  /**
   * @param maxWatches of all its gateways together. Further ones are refused.
   * @param wake asks, from any thread, for a turn soon
   */
  public GatewayService(Source source, long maxWatches, Runnable wake, long nowNanos) {
    this.source = source;
    this.inbox = new Inbox(wake, BATCH_NANOS);
    this.fanout = new Fanout(source.topics, inbox, maxWatches);
    this.progressAtNanos = nowNanos;
  }

  /** Safe on any thread. */
  public List<Attached> attached() {
    return attached;
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var gateway = gateways.get(link);
    if (gateway == null) {
      if (gateways.size() >= MAX_LINKS) throw new WireReader.Malformed("too many gateways");
      gateway = new Downstream(link, source, fanout, inbox);
      gateways.put(link, gateway);
      progressAtNanos = nowNanos;
    }
    var from = gateway;
    in.forEachMessage(message -> from.receive(Request.readFrom(message), nowNanos));
  }

  @Override
  public long turn(long nowNanos) {
    // Read before the inbox is emptied, so that every event that it covers is sent before it.
    var progress = nowNanos - progressAtNanos >= 0 ? progress() : null;
    long waitNanos = inbox.drain(nowNanos);
    for (var gateway : gateways.values()) {
      if (gateway.turn(progress, nowNanos)) waitNanos = Math.min(waitNanos, BATCH_NANOS / 2);
    }
    if (progress != null) {
      gateways.values().removeIf(gateway -> gateway.endIfGone(nowNanos));
      attached = gateways.values().stream().flatMap(one -> one.attached().stream()).toList();
      progressAtNanos = nowNanos + (gateways.isEmpty() ? IDLE_NANOS : PROGRESS_EVERY_NANOS);
    }
    return nowNanos + Math.min(waitNanos, progressAtNanos - nowNanos);
  }

  private Reply.Progress progress() {
    var standings = new LinkedHashMap<Region, Standing>();
    source.topology.regions().forEach(home -> standings.put(home, source.freshness.of(home)));
    return new Reply.Progress(source.fitness.get(), source.gateways.getAsInt(), standings);
  }
}
