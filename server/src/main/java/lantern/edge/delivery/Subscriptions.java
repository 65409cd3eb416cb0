package lantern.edge.delivery;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** The topics that one session follows. It opens and ends them as the session's requests say. */
final class Subscriptions {
  private static final String NO_ROOM =
      "no room for more subscriptions of this user or project; retry later, or on another replica";

  private static final String PAST_TOKENS_LIMIT =
      "this user follows as many topics here as the token's limits.topics allows; leave one first";

  private final Session session;
  private final ClientRequests requests;
  private final Delivery delivery;
  private final Map<Topic, Subscription> byTopic = new Object2ObjectOpenHashMap<>(2);
  private Predicate<Topic> permitted = _ -> true;
  private Predicate<Region> cleared = _ -> true;
  private boolean awaitsClearance;

  Subscriptions(Session session, ClientRequests requests, Delivery delivery) {
    this.session = session;
    this.requests = requests;
    this.delivery = delivery;
  }

  Collection<Subscription> all() {
    return byTopic.values();
  }

  /**
   * Its subscriptions to that topic and to feeds that show it, and its watch of that topic's
   * roster.
   */
  List<Subscription> on(Topic topic) {
    return all().stream()
        .filter(it -> Feed.carries(SessionReport.Place.nameOf(it), topic))
        .toList();
  }

  /** Keeps the events of each cursor that had come by then, and whose replay has yet to end. */
  void holdReplays(long cameByNanos) {
    for (Subscription it : all()) {
      if (it instanceof EventSubscription && it.isReplaying() && it.arrivedNanos - cameByNanos <= 0)
        delivery.topics.holdForReplay(it.feed.topic);
    }
    requests
        .subscribes()
        .filter(it -> it.arrivedNanos() - cameByNanos <= 0 && permitted.test(it.topic()))
        .forEach(it -> delivery.topics.holdForReplay(it.topic()));
  }

  boolean hasLateWatch(long nowNanos) {
    for (Subscription subscription : all()) {
      if (subscription instanceof ValueWatch watch && watch.isLate(nowNanos)) return true;
    }
    return false;
  }

  /** See {@link Session#permit}. */
  void permit(Predicate<Topic> topics) {
    permitted = topics;
    keepOnly(topics, Subscriptions::forbidden);
  }

  void awaitClearance() {
    awaitsClearance = true;
  }

  /** See {@link Session#clear}. */
  void clear(Predicate<Region> homes) {
    cleared = homes;
    awaitsClearance = false;
  }

  void keepHomes(Predicate<Region> homes) {
    keepOnly(topic -> homes.test(topic.home()), Subscriptions::notCleared);
  }

  void keepOnly(Predicate<Topic> topics, Function<Topic, Frame> refusal) {
    for (Subscription subscription : List.copyOf(all())) {
      Topic topic = subscription.feed.topic;
      if (topics.test(topic)) continue;
      remove(subscription);
      requests.addFirst(new ClientRequests.Say(refusal.apply(topic)));
      session.askForTurn();
    }
  }

  void endAll() {
    List.copyOf(all()).forEach(this::remove);
    permitted = _ -> false;
  }

  void giveUp(Subscription subscription, ErrorCode refusal) {
    remove(subscription);
    String message = "the replica cannot read this topic just now; retry with the same cursor";
    refuse(subscription.feed.topic, refusal, refusal == ErrorCode.NO_FEED ? Feed.OFF : message);
  }

  boolean canAnswerRequest() {
    return nextRequest() != null;
  }

  void fetchHeads(ClientRequests.Subscribe request) {
    if (!permitted.test(request.topic())) return;
    fetch(request.topic());
    awaitsClaim(request, record -> !fetch(record));
  }

  private boolean fetch(Topic topic) {
    return delivery.feeds.fetch(session.userName(), topic, () -> {});
  }

  void answerRequests(long nowNanos) {
    while (session.hasRoom() && nextRequest() instanceof ClientRequests.Request request) {
      requests.removeFirst();
      switch (request) {
        case ClientRequests.Subscribe subscribe -> open(subscribe, nowNanos);
        case ClientRequests.Unsubscribe(Topic topic) -> {
          Subscription subscription = byTopic.get(topic);
          if (subscription != null) remove(subscription);
          session.send(new Frame.Unsubscribed(topic.name()));
        }
        case ClientRequests.Say(Frame frame) -> session.send(frame);
      }
    }
  }

  /** The first request, unless it has to wait. */
  private ClientRequests.@Nullable Request nextRequest() {
    if (awaitsClearance) return null;
    while (requests.first() instanceof ClientRequests.Subscribe(Topic topic, Start start, _)
        && start.hasCursor()
        && session.holdsCursorsOf(topic.home())) requests.setFirstAside();
    var first = requests.first();
    boolean mustWait =
        switch (first) {
          case null -> false;
          case ClientRequests.Subscribe it -> lacksHeads(it) || owesAnswer(it.topic());
          case ClientRequests.Unsubscribe(Topic topic) -> owesAnswer(topic);
          case ClientRequests.Say _ -> false;
        };
    return mustWait ? null : first;
  }

  private boolean lacksHeads(ClientRequests.Subscribe request) {
    return permitted.test(request.topic())
        && (awaitsHead(request.topic()) || awaitsClaim(request, this::awaitsHead));
  }

  private boolean awaitsHead(Topic topic) {
    return requests.awaitsHead(session.userName(), topic, delivery.feeds, session::askForTurn);
  }

  private boolean awaitsClaim(ClientRequests.Subscribe request, Predicate<Topic> isAwaited) {
    return request.start() instanceof Start.WithClaim
        && !request.topic().isPart()
        && Claim.awaitsRecord(request.topic(), delivery.topics, isAwaited);
  }

  /**
   * A topic's requests are answered in order, and the one before may be waiting for a read or a
   * verdict.
   */
  private boolean owesAnswer(Topic topic) {
    return requests.hasSetAside(topic)
        || (byTopic.get(topic) instanceof Subscription earlier && !earlier.isAnswered());
  }

  private void open(ClientRequests.Subscribe request, long nowNanos) {
    Topic topic = request.topic();
    if (byTopic.containsKey(topic)) {
      refuse(topic, ErrorCode.ALREADY_SUBSCRIBED, "unsubscribe first to use another cursor");
    } else if (!permitted.test(topic)) {
      session.send(forbidden(topic));
    } else if (!cleared.test(topic.home())) {
      session.send(notCleared(topic));
    } else if (request.start() instanceof Start.Malformed) {
      refuse(topic, ErrorCode.BAD_CURSOR, Start.RULE);
    } else if (request.start() instanceof Start.Mistaken(String advice)) {
      refuse(topic, ErrorCode.BAD_REQUEST, advice);
    } else if (topic.isPart() && request.start() instanceof Start.Newest) {
      refuse(topic, ErrorCode.BAD_TOPIC, Feed.NO_WATCH);
    } else if (byTopic.size() >= Session.MAX_TOPICS) {
      refuse(topic, ErrorCode.TOO_MANY_TOPICS, "a connection holds 1000 topics; open another");
    } else if (session.outlet().isAtTokensLimit(topic)) {
      refuse(topic, ErrorCode.TOKEN_LIMIT, PAST_TOKENS_LIMIT);
    } else if (!session.outlet().tryTakeSubscription(topic)) {
      refuse(topic, ErrorCode.OVERLOADED, NO_ROOM);
    } else if (!tryJoin(request, nowNanos)) {
      session.outlet().giveBackSubscription(topic);
    }
  }

  /** False if it has been refused. */
  private boolean tryJoin(ClientRequests.Subscribe request, long nowNanos) {
    Topic topic = request.topic();
    boolean isFirst = !delivery.feeds.has(topic);
    Runnable giveBack = isFirst ? session.outlet().tryTakeFeed(topic) : () -> {};
    if (giveBack == null) {
      refuse(topic, ErrorCode.OVERLOADED, NO_ROOM);
      return false;
    }
    if (delivery.feeds.join(topic).orElse(null) instanceof TopicFeeds.Joined(var feed, var head)) {
      if (isFirst) feed.giveBack = giveBack;
      add(feed, request, head, nowNanos);
      return true;
    }
    giveBack.run();
    refuse(
        topic,
        ErrorCode.NOT_READY,
        "that home is not yet heard here, or no replica that keeps the topic is reached; retry");
    return false;
  }

  private void add(TopicFeed feed, ClientRequests.Subscribe request, Cursor head, long nowNanos) {
    Cursor at = request.start().on(feed.topic, head);
    Subscription subscription =
        request.start() instanceof Start.Newest watch
            ? new ValueWatch(session, feed, at, request, watch, delivery.values, nowNanos)
            : new EventSubscription(session, feed, at, request, nowNanos);
    delivery.usage.follow(feed, all(), nowNanos);
    byTopic.put(feed.topic, subscription);
    feed.subscriptions.add(subscription);
    delivery.counts.addSubscriptions(1);
    subscription.open(head);
    if (subscription.mayBeAhead(at, head)) delivery.judgeLater(subscription, at);
  }

  private void remove(Subscription subscription) {
    session.noteLeaving(subscription);
    byTopic.remove(subscription.feed.topic);
    delivery.usage.unfollow(subscription.feed, all(), delivery.nowNanos());
    delivery.feeds.leave(subscription.feed, subscription);
    delivery.counts.addSubscriptions(-1);
    session.outlet().giveBackSubscription(subscription.feed.topic);
    if (subscription.isAnswered()) session.closed(subscription);
    subscription.end();
  }

  private void refuse(Topic topic, ErrorCode code, String message) {
    session.send(new Frame.Failure(code, message, topic.name()));
  }

  private static Frame notCleared(Topic topic) {
    String message =
        "that home is not yet heard here, or waits to copy from another home, so its revoked tokens are not known; retry";
    return new Frame.Failure(ErrorCode.NOT_READY, message, topic.name());
  }

  private static Frame forbidden(Topic topic) {
    String message = "the token's subscribe patterns do not cover this topic";
    return new Frame.Failure(ErrorCode.FORBIDDEN, message, topic.name());
  }
}
