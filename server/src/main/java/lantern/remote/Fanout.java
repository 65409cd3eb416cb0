package lantern.remote;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.topic.Cursor;
import lantern.topic.Epoch;
import lantern.topic.Event;
import lantern.topic.Topic;
import lantern.topic.Topics;
import lantern.topic.Topics.Change;

/** Shares one tap among the gateways' watches. */
final class Fanout {
  /** One gateway's interest in one topic. */
  record Watch(Downstream gateway, long id, Topic topic) {}

  private static final class Feed {
    final List<Watch> watches = new ArrayList<>(1);
    Epoch epoch;
    long seq;

    Feed(Cursor head) {
      this.epoch = head.epoch();
      this.seq = head.seq();
    }
  }

  private final Topics topics;
  private final Topics.Tap tap;
  private final Map<Topic, Feed> feeds = new Object2ObjectOpenHashMap<>();
  private long room;

  Fanout(Topics topics, Inbox inbox, long maxWatches) {
    this.topics = topics;
    this.room = maxWatches;
    this.tap = topics.tap(changes -> inbox.add(nowNanos -> apply(changes, nowNanos)));
  }

  /** Counts a watch until it is {@link #remove removed}. False if there are too many. */
  boolean admit() {
    if (room == 0) return false;
    room--;
    return true;
  }

  /** False if the replica cannot answer for the topic. */
  boolean start(Watch watch) {
    var feed = feeds.get(watch.topic);
    if (feed == null) feed = tap.watch(watch.topic).map(Feed::new).orElse(null);
    if (feed == null) return false;
    feeds.put(watch.topic, feed);
    feed.watches.add(watch);
    return true;
  }

  void remove(Watch watch) {
    room++;
    var feed = feeds.get(watch.topic);
    if (feed == null || !feed.watches.remove(watch) || !feed.watches.isEmpty()) return;
    feeds.remove(watch.topic);
    tap.unwatch(watch.topic);
  }

  /** The head that the next live event will follow. */
  Optional<Cursor> head(Topic topic) {
    return Optional.ofNullable(feeds.get(topic)).map(feed -> new Cursor(feed.epoch, feed.seq));
  }

  private void apply(List<Change> changes, long nowNanos) {
    for (Change change : changes) {
      switch (change) {
        case Change.Published(Epoch epoch, Event event) -> {
          var feed = feeds.get(event.topic());
          if (feed == null) continue;
          if (!epoch.equals(feed.epoch) || event.seq() != feed.seq + 1) {
            jump(feed, event.topic(), new Cursor(epoch, event.seq()), nowNanos);
            continue;
          }
          feed.seq++;
          for (var watch : feed.watches) watch.gateway.published(watch, event, nowNanos);
        }
        case Change.Jumped(Topic topic, Cursor head) -> {
          var feed = feeds.get(topic);
          if (feed != null) jump(feed, topic, head, nowNanos);
        }
      }
    }
    tap.taken(changes);
  }

  /** A change may be left over from an earlier watch, so an epoch is taken only from the source. */
  private void jump(Feed feed, Topic topic, Cursor told, long nowNanos) {
    var head = told.epoch().equals(feed.epoch) ? told : topics.head(topic).orElse(told);
    if (head.epoch().equals(feed.epoch) && head.seq() <= feed.seq) return;
    feed.epoch = head.epoch();
    feed.seq = head.seq();
    for (var watch : feed.watches) watch.gateway.jumped(watch, nowNanos);
  }
}
