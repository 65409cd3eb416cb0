package lantern.edge.delivery;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Change;
import org.jspecify.annotations.Nullable;

/** The topics that this thread's sessions follow, kept at their heads by one tap. */
final class TopicFeeds {
  private final Topics topics;
  final Freshness freshness;
  private final Topics.Tap tap;
  private final Inbox inbox;
  private final Tails tails;
  private final LatestValues values;
  private final Map<Topic, TopicFeed> feeds = new Object2ObjectOpenHashMap<>();
  private final Map<Region, HomeStanding> homes = new LinkedHashMap<>();
  private final List<TopicFeed> moved = new ArrayList<>();
  private long stateChanges;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads of feedsOf.
  private long loaded;

  TopicFeeds(Topics topics, Freshness freshness, Inbox inbox, Tails tails, LatestValues values) {
    this.values = values;
    this.topics = topics;
    this.freshness = freshness;
    this.inbox = inbox;
    this.tails = tails;
    this.tap = topics.tap(changes -> inbox.add(nowNanos -> apply(changes, nowNanos)));
  }

  /** A feed, and the replica's head, which may be past the feed's while changes are on the way. */
  record Joined(TopicFeed feed, Cursor head) {}

  /** Whether {@link #join} can answer now. If not, {@code then} is run later, on this thread. */
  boolean fetch(@Nullable String user, Topic topic, Runnable then) {
    return topics.fetchFor(user, topic, () -> inbox.add(_ -> then.run()));
  }

  boolean has(Topic topic) {
    return feeds.containsKey(topic);
  }

  /** Empty while the replica cannot answer for the topic. The caller adds a subscription. */
  Optional<Joined> join(Topic topic) {
    TopicFeed known = feeds.get(topic);
    if (known != null) return topics.head(topic).map(head -> new Joined(known, head));
    HomeStanding home =
        homes.computeIfAbsent(topic.home(), name -> new HomeStanding(name, freshness.of(name)));
    return tap.watch(topic)
        .map(
            head -> {
              home.fallBackTo(freshness.of(topic.home()));
              var feed = new TopicFeed(topic, home, head, tails);
              feeds.put(topic, feed);
              return new Joined(feed, head);
            });
  }

  void leave(TopicFeed feed, Subscription subscription) {
    feed.subscriptions.remove(subscription);
    if (feed.subscriptions.size() > 0) return;
    feeds.remove(feed.topic);
    tap.unwatch(feed.topic);
    feed.giveBack.run();
  }

  /**
   * Reads each home's standing, and adopts it once {@code catchUp} has made it true of the feeds.
   * Returns whether any has brought bad news.
   */
  boolean refreshHomes(Runnable catchUp, long nowNanos) {
    var standings = homes.keySet().stream().map(freshness::of).toList().iterator();
    catchUp.run();
    boolean badNews = false;
    for (HomeStanding home : homes.values()) {
      Frame.State before = home.state();
      badNews |= home.adopt(standings.next(), nowNanos);
      if (home.state() != before) stateChanges++;
    }
    return badNews;
  }

  /** How often any home's state has changed. */
  long stateChanges() {
    return stateChanges;
  }

  /** See {@link Topics.Tap#setBusy}. */
  void setBusy(boolean isBusy) {
    tap.setBusy(isBusy);
  }

  /** Tells subscriptions that their feed has moved: once, however many events moved it. */
  void announce() {
    for (TopicFeed feed : moved) {
      feed.moved = false;
      if (feed.behind == feed.subscriptions.size()) continue;
      for (int i = 0; i < feed.subscriptions.size(); i++) feed.subscriptions.get(i).stir();
    }
    moved.clear();
  }

  private void apply(List<Change> changes, long nowNanos) {
    var found = feedsOf(changes);
    for (int i = 0; i < found.length; i++) {
      if (!(found[i] instanceof TopicFeed feed)) continue;
      switch (changes.get(i)) {
        case Change.Published(Epoch epoch, TopicEvent event) ->
            append(feed, epoch, event, nowNanos);
        case Change.Jumped(_, Cursor head) -> {
          if (moves(feed, head.epoch(), head.seq())) feed.jump(head.epoch(), head.seq());
        }
      }
    }
    tap.taken(changes);
  }

  /**
   * The way from an event to its viewer is a chain of cache misses. Each loop here takes one step
   * for all the changes, so that their misses overlap. See journal/a-late-port.md.
   */
  private @Nullable TopicFeed[] feedsOf(List<Change> changes) {
    @Nullable TopicFeed[] found = new TopicFeed[changes.size()];
    long sum = 0;
    for (int i = 0; i < found.length; i++) sum += topicOf(changes.get(i)).hashCode();
    for (int i = 0; i < found.length; i++) found[i] = feeds.get(topicOf(changes.get(i)));
    for (var feed : found) if (feed != null) sum += feed.head() + feed.subscriptions.size();
    for (var feed : found) if (feed != null) sum += feed.subscriptions.get(0).seq;
    for (var feed : found) if (feed != null) sum += feed.subscriptions.get(0).session.behind;
    loaded = sum;
    return found;
  }

  private static Topic topicOf(Change change) {
    return switch (change) {
      case Change.Published published -> published.event().topic();
      case Change.Jumped jumped -> jumped.topic();
    };
  }

  private void append(TopicFeed feed, Epoch epoch, TopicEvent event, long nowNanos) {
    if (!moves(feed, epoch, event.seq())) return;
    if (!feed.isIn(epoch) || event.seq() != feed.head() + 1) {
      feed.jump(epoch, event.seq() - 1);
    }
    feed.append(new Frame.Published(feed, event, nowNanos));
    if (feed.watchers > 0) values.put(feed, new Frame.Value(epoch, event), nowNanos);
  }

  /** False for a change that was already on its way when the topic was watched. */
  private boolean moves(TopicFeed feed, Epoch epoch, long seq) {
    if (feed.isIn(epoch) && seq <= feed.head()) return false;
    if (!feed.moved) moved.add(feed);
    feed.moved = true;
    return true;
  }
}
