package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lantern.cluster.Region;
import lantern.peer.Link;
import lantern.relay.Contact.Sign;
import lantern.relay.Message.Advert;
import lantern.relay.Message.Flow;
import lantern.relay.Message.Path;
import lantern.relay.Route.Fault;
import lantern.relay.RoutePolicy.Health;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a lane into this region, on its porter. There is never more than one subscription: the old
 * one has ended, or its link is closed, before the next starts from the lane's mark. That mark is
 * the fence.
 */
final class Router {
  private static final System.Logger LOG = System.getLogger(Router.class.getName());

  private static final long PULSE_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPORT_EVERY_NANOS = MILLISECONDS.toNanos(500);

  private final Context context;
  private final Supply supply;
  private final Bulletins bulletins;
  private final Tally tally;
  private final List<Route> routes = new ArrayList<>();
  private final RoutePolicy policy;
  private final Window window = new Window();

  private @Nullable Uplink uplink;
  private @Nullable Region lastParent;
  private boolean wasOnTrial;
  private long reportAtNanos;

  Router(Context context, Supply supply, Bulletins bulletins, Tally tally, long nowNanos) {
    this.context = context;
    this.supply = supply;
    this.bulletins = bulletins;
    this.tally = tally;
    this.reportAtNanos = nowNanos;
    var stripeOrder = new ArrayList<Region>();
    for (var region : context.topology().regions()) {
      if (!region.equals(supply.id().home())) stripeOrder.add(region);
      if (region.equals(context.region())) continue;
      routes.add(new Route(new Contact(context, supply.id(), region, nowNanos), nowNanos));
    }
    Collections.rotate(stripeOrder, supply.id().number());
    this.policy = new RoutePolicy(context.region(), supply, routes, stripeOrder);
  }

  boolean isPulling() {
    return uplink != null && !uplink.isOver();
  }

  /** The link to the parent, once that has accepted. */
  @Nullable Link parentLink() {
    return uplink != null && uplink.isAccepted() ? uplink.link() : null;
  }

  /** Whether some region that the home is feeding would serve this one. */
  boolean hasSource(long nowNanos) {
    for (var route : routes) if (route.isFed(nowNanos)) return true;
    return false;
  }

  /** A calm lag counts the way twice, since the home's clock is known only to a round trip. */
  Path path(long nowNanos) {
    var parent = policy.chosen();
    if (parent == null) return Path.NONE;
    long delayNanos = parent.delayNanos();
    long queuedNanos = supply.lagNanos(nowNanos) - 2 * delayNanos - PULSE_NANOS;
    return new Path(parent.upstream(), delayNanos, Math.max(0, queuedNanos));
  }

  void wake(long nowNanos) {
    if (uplink != null) uplink.wake(nowNanos);
  }

  void receive(Link link, Flow flow, long nowNanos) {
    if (uplink == null) return;
    boolean wasAccepted = uplink.isAccepted();
    uplink.receive(link, flow, nowNanos);
    if (!wasAccepted && uplink.isAccepted()) accepted(link);
  }

  void receive(Link link, Advert advert, long nowNanos) {
    var region = context.topology().regionOf(link.peer());
    for (var route : routes) {
      if (route.region().equals(region)) route.contact().receive(link, advert, nowNanos);
    }
    heardOn(link);
    // Waiting for a parent to pass the fence is lag, not a cut. Two regions may wait for each
    // other, so this counts the whole time in transit, and their word cannot keep itself fresh.
    if (uplink != null && uplink.link().equals(link) && !uplink.isStopping()) {
      long transitNanos = link.roundTripNanos() + link.queueDelayNanos();
      supply.fedAt(nowNanos - advert.unfedNanos() - transitNanos);
    }
  }

  void heardOn(Link link) {
    policy.heardOn(link);
  }

  /**
   * @param mayPull false while the links are only kept ready, or the subscription should end
   */
  void tend(boolean mayPull, long nowNanos) {
    var health =
        uplink == null
            ? new Health.Waiting()
            : uplink.tend(policy.fallbackRoundTripNanos(nowNanos), nowNanos);
    boolean beats = uplink != null && uplink.isBeating();
    var sign =
        health.equals(new Health.Failed(Fault.CUT)) ? Sign.CUT : beats ? Sign.BEATING : Sign.NONE;
    for (var route : routes) {
      route
          .contact()
          .tend(isPullingFrom(route) ? sign : Sign.NONE, link -> report(link, nowNanos), nowNanos);
    }
    if (mayPull) policy.review(health, nowNanos);
    else policy.choose(null);
    steer(health instanceof Health.Failed, nowNanos);
    report(nowNanos);
  }

  void close() {
    if (uplink != null) uplink.link().close();
    routes.forEach(route -> route.contact().close());
  }

  /** Brings the subscription to the parent that the policy wants. */
  private void steer(boolean failed, long nowNanos) {
    var parent = policy.chosen();
    if (uplink != null && (parent == null || !isPullingFrom(parent))) {
      if (failed) uplink.drop(nowNanos);
      else uplink.stop(nowNanos);
    }
    if (uplink != null && uplink.isOver()) uplink = null;
    var link = parent == null || !parent.contact().isOpen() ? null : parent.contact().link();
    if (uplink == null && link != null) {
      report(link, nowNanos); // The sender must know which side of the region is asking.
      uplink = new Uplink(link, supply, context.watches(), window, tally, nowNanos);
    }
  }

  private boolean isPullingFrom(Route route) {
    return uplink != null && uplink.link().equals(route.contact().link());
  }

  private void accepted(Link link) {
    var parent = context.topology().regionOf(link.peer());
    if (lastParent != null && !parent.equals(lastParent)) {
      tally.routeChanged();
      LOG.log(
          System.Logger.Level.INFO,
          "lane {0} now comes from {1}, not {2}: {3}",
          supply.id(),
          parent,
          lastParent,
          policy.reason());
    }
    lastParent = parent;
  }

  private void report(long nowNanos) {
    boolean onTrial = policy.hasTrial();
    if (nowNanos < reportAtNanos && onTrial == wasOnTrial) return;
    reportAtNanos = nowNanos + REPORT_EVERY_NANOS;
    wasOnTrial = onTrial;
    for (var route : routes) {
      var link = route.contact().link();
      if (link != null) report(link, nowNanos);
    }
  }

  private void report(Link link, long nowNanos) {
    var parent = policy.chosen();
    boolean toParent = parent != null && link.equals(parent.contact().link());
    var news = toParent ? bulletins.all(nowNanos) : bulletins.from(context.self());
    new Message.Report(supply.id(), policy.isOnTrial(link), news).sendOn(link, nowNanos);
  }
}
