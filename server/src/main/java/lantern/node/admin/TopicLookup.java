package lantern.node.admin;

import java.util.ArrayList;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import lantern.base.topic.Cursor;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.HistorySearch;
import lantern.edge.port.protocol.Refusal;

/** Reads a topic's events for the admin port. It waits, so it runs on a request's own thread. */
record TopicLookup(Topics topics, Freshness freshness, Topic topic) {
  private static final int PAGE_BYTES = 512 * 1024;
  private static final Topics.Asker ASKER = new Topics.Asker(TopicLookup.class, TopicLookup.class);

  /** So many events from that time on, or else the last so many. */
  TopicView read(int count, OptionalLong sinceMillis, boolean showsData)
      throws Refusal, ReplicaProbe.Stuck {
    // Read first, since it vouches only for a head that is read after it.
    var standing = freshness.of(topic.home());
    Cursor head = head();
    var from =
        new Cursor(head.epoch(), sinceMillis.isPresent() ? 0 : Math.max(0, head.seq() - count));
    var read =
        new Topics.Read(topic, from, count, PAGE_BYTES, false, ASKER)
            .arrivedAt(System.nanoTime())
            .wantingTimes();
    var found =
        ReplicaProbe.await(
                HistorySearch.find(
                    topics, read, head.seq(), sinceMillis.orElse(0), Thread::startVirtualThread))
            .orElseThrow(TopicLookup::unreadable);
    var events = new ArrayList<TopicView.Sample>();
    while (events.size() < Math.min(count, head.seq() - found.afterSeq())) {
      var page = new CompletableFuture<Page>();
      topics.read(
          read.afterSeq(found.afterSeq() + events.size())
              .withLimits(count - events.size(), PAGE_BYTES),
          page::complete);
      if (!(ReplicaProbe.await(page) instanceof Page.Events more) || more.events().isEmpty())
        throw unreadable();
      more.events().forEach(event -> events.add(TopicView.Sample.of(event, showsData)));
      head = more.head();
    }
    String epoch = head.epoch().renamedFor(topic).toString();
    var lag = Reading.Lag.of(topic.home(), standing, System.nanoTime());
    return new TopicView(
        topic.name(), epoch, head.seq(), lag.state(), lag.millis(), found.isTruncated(), events);
  }

  private Cursor head() throws Refusal, ReplicaProbe.Stuck {
    while (true) {
      var fetched = new CompletableFuture<Topic>();
      if (topics.fetch(topic, () -> fetched.complete(topic)))
        return topics.head(topic).orElseThrow(TopicLookup::unreadable);
      ReplicaProbe.await(fetched);
    }
  }

  private static Refusal unreadable() {
    return new Refusal(
        ErrorCode.NOT_READY, "this process cannot read the topic just now; retry, or ask another");
  }
}
