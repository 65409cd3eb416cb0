package lantern.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lantern.topic.Cursor;
import lantern.topic.Topic;
import lantern.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * One connection's subscriptions. Nothing is sent when it is asked for: the session waits for its
 * turn, and then all that it has to say shares one write.
 */
public final class Session extends Bag.Member {
  public static final int MAX_TOPICS = 1000;

  public static final int MAX_HEARTBEAT_SECONDS = 25;

  /** Reviews come every half second, so a ping goes at the one that is nearest to its time. */
  private static final long PING_EARLY_MILLIS = 450;

  private sealed interface Request {
    record Subscribe(Topic topic, Start start) implements Request {}

    record Unsubscribe(Topic topic) implements Request {}

    record Say(Frame frame) implements Request {}
  }

  final Paging paging;
  long lingersSinceNanos;

  private final Delivery delivery;
  private final Bag<Session> round;
  private final Outlet outlet;
  private final Map<Topic, Subscription> subscriptions = new Object2ObjectOpenHashMap<>(2);
  private final Statuses statuses = new Statuses();
  private Predicate<Topic> permitted = _ -> true;

  /** Absent while empty, as it is on nearly every connection. */
  private @Nullable ArrayDeque<Request> requests;

  private @Nullable Subscription firstDue;
  private @Nullable Subscription lastDue;

  /** Whose turn its reads take. Sessions of no known user each count as one. */
  private Object user = this;

  private long lastSentNanos;
  private int heartbeatSeconds = MAX_HEARTBEAT_SECONDS;
  private boolean awaitsTurn;

  private boolean awaitsHead;
  private boolean awaitsReview;
  private boolean blocked;
  private boolean closed;

  Session(Delivery delivery, Bag<Session> round, Outlet outlet, long nowNanos) {
    this.round = round;
    this.delivery = delivery;
    this.outlet = outlet;
    this.paging = new Paging(this, delivery);
    this.lastSentNanos = nowNanos;
  }

  /** The topic's home must exist. */
  public void subscribe(Topic topic, Start start) {
    // So that the heads of all the topics that it asks for are fetched together.
    if (!closed && permitted.test(topic)) delivery.feeds.fetch(topic, () -> {});
    ask(new Request.Subscribe(topic, start));
  }

  public void unsubscribe(Topic topic) {
    ask(new Request.Unsubscribe(topic));
  }

  /** Sends a frame in its place among the answers to requests. */
  public void say(Frame frame) {
    ask(new Request.Say(frame));
  }

  public void setUser(String name) {
    user = name;
  }

  /** Sets how long the connection may be silent. */
  public void setHeartbeat(int seconds) {
    heartbeatSeconds = seconds;
  }

  /** Replaces what the client may read. No further event is sent on a topic that it has lost. */
  public void permit(Predicate<Topic> topics) {
    permitted = topics;
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      Topic topic = subscription.feed.topic;
      if (topics.test(topic)) continue;
      remove(subscription);
      requests().addFirst(new Request.Say(forbidden(topic)));
      askForTurn();
    }
  }

  /** Requests not yet taken up. The caller bounds them, by reading no more from the client. */
  public int waitingRequests() {
    return requests == null ? 0 : requests.size();
  }

  /** The outlet has passed on all that it was holding. */
  public void resume() {
    if (!blocked || closed) return;
    blocked = false;
    delivery.counts.laggards--;
    askForTurn();
    paging.unpark();
  }

  /** Nothing more is sent. */
  public void close() {
    if (closed) return;
    closed = true;
    if (blocked) delivery.counts.laggards--;
    List.copyOf(subscriptions.values()).forEach(this::remove);
    round.remove(this);
  }

  /** Looks, twice a second, for a reason to send a status or a ping. */
  void review(long nowNanos) {
    if (blocked) dropPages();
    paging.readForOverdueCursors(nowNanos);
    boolean behind = firstDue != null || !paging.isIdle();
    if (behind || !statuses.areLive() || isPingDue(nowNanos)) {
      awaitsReview = true;
      askForTurn();
    }
  }

  void takeTurn(long nowNanos) {
    if (canSend()) {
      answerRequests(nowNanos);
      while (firstDue != null && hasRoom()) nextDue(firstDue).serve(nowNanos);
      if (awaitsReview) {
        awaitsReview = false;
        statuses.tell(subscriptions.values(), nowNanos, this::send);
        if (isPingDue(nowNanos)) send(new Frame.Ping());
      }
      flush();
    }
    awaitsTurn = false;
    if (firstDue != null || (requests != null && !mustWait(requests.getFirst()))) askForTurn();
  }

  // What its subscriptions ask of it.

  boolean canSend() {
    return !blocked && !closed;
  }

  boolean hasRoom() {
    return outlet.hasRoom();
  }

  boolean hasRoomFor(byte[] data) {
    return outlet.hasRoomFor(data);
  }

  Topics.Asker asker() {
    return new Topics.Asker(user, this);
  }

  void timeLiveEvents(Frame.Published first, long events) {
    delivery.liveWaitNanos = delivery.nowNanos() - first.arrivedNanos;
    outlet.timeLiveEvents(delivery.liveWaitNanos, events);
  }

  void deliver(Frame.Published frame) {
    delivery.counts.deliveries++;
    lastSentNanos = delivery.nowNanos();
    outlet.send(frame);
  }

  void send(Frame frame) {
    if (frame instanceof Frame.Reset reset) {
      switch (reset.reason()) {
        case EXPIRED -> delivery.counts.expiredResets++;
        case UNKNOWN_CURSOR -> delivery.counts.unknownResets++;
        case REQUESTED -> delivery.counts.requestedResets++;
      }
    }
    lastSentNanos = delivery.nowNanos();
    outlet.send(frame);
  }

  void flush() {
    if (outlet.flush() || closed) {
      paging.noteKeepingUp();
      return;
    }
    blocked = true;
    delivery.counts.laggards++;
    if (!paging.park()) dropPages();
  }

  void enqueueForNews(Subscription subscription) {
    addDue(subscription);
    if (awaitsTurn || !canSend()) return;
    awaitsTurn = true;
    if (isLive()) delivery.enqueueForNews(this);
    else delivery.enqueue(this, false);
  }

  void enqueue(Subscription subscription) {
    addDue(subscription);
    askForTurn();
  }

  /**
   * A returning client's short replays share a write: they wait for the rest of its pages, for any
   * other reason to write, or for the next review.
   */
  void enqueueWithOtherPages(Subscription subscription) {
    addDue(subscription);
    if (!paging.hasPagesOnTheWay()) askForTurn();
  }

  void sendWhatIsDue() {
    if (firstDue != null) askForTurn();
  }

  void opened(Subscription subscription) {
    awaitsReview |= statuses.follow(subscription.feed.home);
  }

  void postpone(Subscription subscription) {
    awaitsReview = true;
    delivery.narrowReplays.postpone(subscription);
  }

  void giveUp(Subscription subscription) {
    remove(subscription);
    String message = "the replica cannot read this topic just now; retry with the same cursor";
    refuse(subscription.feed.topic, ErrorCode.OVERLOADED, message);
  }

  /** A reader that takes no bytes keeps its positions and nothing else. */
  private void dropPages() {
    paging.noteStalled();
    for (var due = firstDue; due != null && paging.hasPages(); due = due.nextDue) due.dropPage();
  }

  // Requests.

  private void ask(Request request) {
    if (closed) return;
    requests().addLast(request);
    askForTurn();
  }

  private ArrayDeque<Request> requests() {
    if (requests == null) requests = new ArrayDeque<>(4);
    return requests;
  }

  private void answerRequests(long nowNanos) {
    while (requests != null && hasRoom() && !mustWait(requests.getFirst())) {
      Request request = requests.removeFirst();
      if (requests.isEmpty()) requests = null;
      switch (request) {
        case Request.Subscribe(Topic topic, Start start) -> open(topic, start, nowNanos);
        case Request.Unsubscribe(Topic topic) -> {
          Subscription subscription = subscriptions.get(topic);
          if (subscription != null) remove(subscription);
          send(new Frame.Unsubscribed(topic.name()));
        }
        case Request.Say(Frame frame) -> send(frame);
      }
    }
  }

  /** A topic's requests are answered in order, and the one before may be waiting for a read. */
  private boolean mustWait(Request request) {
    if (request instanceof Request.Subscribe subscribe && lacksHead(subscribe.topic)) return true;
    Subscription earlier =
        switch (request) {
          case Request.Subscribe subscribe -> subscriptions.get(subscribe.topic);
          case Request.Unsubscribe unsubscribe -> subscriptions.get(unsubscribe.topic);
          case Request.Say _ -> null;
        };
    return earlier != null && !earlier.isAnswered();
  }

  private boolean lacksHead(Topic topic) {
    if (!awaitsHead && permitted.test(topic)) {
      awaitsHead = !delivery.feeds.fetch(topic, this::headFetched);
    }
    return awaitsHead;
  }

  private void headFetched() {
    awaitsHead = false;
    askForTurn();
  }

  private void open(Topic topic, Start start, long nowNanos) {
    if (subscriptions.containsKey(topic)) {
      refuse(topic, ErrorCode.ALREADY_SUBSCRIBED, "unsubscribe first to use another cursor");
    } else if (!permitted.test(topic)) {
      send(forbidden(topic));
    } else if (start instanceof Start.Malformed) {
      refuse(topic, ErrorCode.BAD_CURSOR, Start.RULE);
    } else if (subscriptions.size() >= MAX_TOPICS) {
      refuse(topic, ErrorCode.TOO_MANY_TOPICS, "a connection holds 1000 topics; open another");
    } else if (!outlet.tryTakeSubscription(topic)) {
      refuse(
          topic,
          ErrorCode.OVERLOADED,
          "no room for more subscriptions of this user or project; retry later, or on another replica");
    } else if (delivery.feeds.join(topic).orElse(null)
        instanceof Feeds.Joined(var feed, var head)) {
      add(feed, start, head, nowNanos);
    } else {
      outlet.giveBackSubscription(topic);
      refuse(topic, ErrorCode.NOT_READY, "the replica has yet to hear from that home; retry");
    }
  }

  private void add(Feed feed, Start start, Cursor head, long nowNanos) {
    Cursor at = start.on(head);
    var subscription = new Subscription(this, feed, at, start instanceof Start.First, nowNanos);
    subscriptions.put(feed.topic, subscription);
    feed.subscriptions.add(subscription);
    delivery.counts.subscriptions++;
    subscription.open(head);
    if (at.epoch().equals(head.epoch()) && at.seq() > head.seq()) {
      delivery.ahead.add(new Delivery.Ahead(subscription, at));
    }
  }

  private void remove(Subscription subscription) {
    subscriptions.remove(subscription.feed.topic);
    delivery.feeds.leave(subscription.feed, subscription);
    delivery.counts.subscriptions--;
    outlet.giveBackSubscription(subscription.feed.topic);
    if (subscription.isAnswered()) statuses.unfollow(subscription.feed.home);
    subscription.end();
  }

  private void refuse(Topic topic, ErrorCode code, String message) {
    send(new Frame.Failure(code, message, topic.name()));
  }

  private static Frame forbidden(Topic topic) {
    String message = "the token's subscribe patterns do not cover this topic";
    return new Frame.Failure(ErrorCode.FORBIDDEN, message, topic.name());
  }

  // Waiting in line.

  private void addDue(Subscription subscription) {
    if (lastDue == null) firstDue = subscription;
    else lastDue.nextDue = subscription;
    lastDue = subscription;
  }

  private Subscription nextDue(Subscription first) {
    firstDue = first.nextDue;
    first.nextDue = null;
    if (firstDue == null) lastDue = null;
    return first;
  }

  private boolean isPingDue(long nowNanos) {
    return nowNanos - lastSentNanos
        >= MILLISECONDS.toNanos(heartbeatSeconds * 1000L - PING_EARLY_MILLIS);
  }

  private void askForTurn() {
    if (awaitsTurn || !canSend()) return;
    awaitsTurn = true;
    delivery.enqueue(this, isLive());
  }

  private boolean isLive() {
    return requests == null && paging.isIdle();
  }
}
