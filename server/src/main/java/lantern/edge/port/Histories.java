package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import lantern.base.access.Grant;
import lantern.base.fairness.Holdings.Owner;
import lantern.base.topic.Cursor;
import lantern.base.topic.Freshness;
import lantern.base.topic.Freshness.Standing;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.edge.delivery.Certainty;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.LatestValues;
import lantern.edge.delivery.Start;
import lantern.edge.delivery.WatchPace;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.HeldPages;
import lantern.edge.port.protocol.Exchange;
import lantern.edge.port.protocol.FrameJson;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Query;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.RevokedTokens;
import lantern.edge.port.protocol.TopicNames;
import org.jspecify.annotations.Nullable;

/** Answers {@code GET /v1/history} and {@code GET /v1/value}. */
record Histories(
    Topics topics,
    Freshness freshness,
    TopicNames names,
    RevokedTokens revoked,
    ClientAdmission admission,
    ScheduledExecutorService loop) {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 1000;
  private static final int PAGE_MAX_BYTES = 512 * 1024;
  private static final int BYTES_WHILE_READING = 16 * 1024;

  // A cursor past the head is held for a moment: it is either about to be good, or about to be
  // known for one that the home never issued.
  private static final long AHEAD_MAX_NANOS = SECONDS.toNanos(2);
  private static final long AHEAD_POLL_MILLIS = 25;

  /** The user is null while auth is off. */
  record Reader(@Nullable String user, Client connection) {
    Topics.Asker asker() {
      return new Topics.Asker(user == null ? connection : user, connection);
    }
  }

  private record Asked(
      Topic topic, Start start, int limit, Grant grant, Reader reader, long arrivedNanos) {}

  private record Call(
      Asked asked, Topics.Read read, HeldPages.Claim claim, long askedNanos, Exchange exchange) {}

  void read(Query query, boolean isValue, Grant grant, Reader reader, Exchange exchange)
      throws Refusal {
    List<Topic> named = query.topics("topic", names);
    if (named.isEmpty()) throw Refusal.badRequest("the URL needs ?topic=");
    if (named.size() > 1) throw Refusal.badRequest("this reads one topic at a time");
    Topic topic = named.getFirst();
    if (!grant.maySubscribe(topic)) throw Subscriber.forbidden(topic);
    Start start = query.single("cursor").map(Start::parse).orElse(new Start.Latest());
    if (start instanceof Start.Malformed) throw new Refusal(ErrorCode.BAD_CURSOR, Start.RULE);
    if (isValue) start = new Start.Newest(start, WatchPace.AT_ONCE);
    fetch(new Asked(topic, start, limit(query), grant, reader, System.nanoTime()), exchange);
  }

  private void fetch(Asked asked, Exchange exchange) {
    Runnable again = () -> loop.execute(() -> fetch(asked, exchange));
    if (!revoked.fetch(asked.grant, again)) return;
    if (!topics.fetchFor(asked.reader.user, asked.topic, again)) return;
    try {
      begin(asked, exchange);
    } catch (Refusal refusal) {
      exchange.answer(HttpReply.of(refusal));
    }
  }

  private void begin(Asked asked, Exchange exchange) throws Refusal {
    Topic topic = asked.topic;
    Reader reader = asked.reader;
    revoked.checkReader(asked.grant, topic.home());
    Standing standing = freshness.of(topic.home());
    Cursor head = topics.head(topic).orElseThrow(Subscriber::homeNotHeard);
    Cursor after = asked.start.on(topic, head);
    boolean isValue = asked.start instanceof Start.Newest;
    if (isValue && head.seq() == 0) {
      exchange.answer(value(new Frame.NoValue(topic, head, Frame.Absence.UNUSED)));
    } else if (!isValue && after.equals(head)) {
      exchange.answer(page(topic, List.of(), after, head, standing));
    } else {
      var read =
          isValue
              ? LatestValues.readOf(topic, head, reader.asker())
              : new Topics.Read(topic, after, asked.limit, PAGE_MAX_BYTES, false, reader.asker())
                  .arrivedAt(asked.arrivedNanos);
      var claim =
          new HeldPages.Claim(
              new Owner(reader.user, topic.project()),
              () -> loop.execute(() -> drop(topic, reader, exchange)));
      if (!admission.historyPages.tryHold(claim, BYTES_WHILE_READING)) throw noRoom(topic);
      exchange.whenOver(() -> admission.historyPages.release(claim));
      ask(new Call(asked, read, claim, System.nanoTime(), exchange));
    }
  }

  private static int limit(Query query) throws Refusal {
    String text = query.single("limit").orElse(null);
    if (text == null) return DEFAULT_LIMIT;
    try {
      long limit = Long.parseLong(text);
      if (limit > 0) return (int) Math.min(limit, MAX_LIMIT);
    } catch (NumberFormatException notANumber) {
      // It gets the same advice as a number that is too low.
    }
    throw Refusal.badRequest("limit is a whole number from 1 to 1000");
  }

  /** The standing is read first, so that what it says is true of the page. */
  private void ask(Call call) {
    Standing standing = freshness.of(call.read.topic().home());
    topics.read(call.read, page -> loop.execute(admit(call, standing, page)));
  }

  /** On the reader's thread, so that pages cannot pile up uncounted on their way to the loop. */
  private Runnable admit(Call call, Standing standing, Page page) {
    return admission.historyPages.tryHold(call.claim, BYTES_WHILE_READING + page.heapBytes())
        ? () -> answer(call, standing, page)
        : () -> call.exchange.answer(HttpReply.of(noRoom(call.read.topic())));
  }

  private void answer(Call call, Standing standing, Page page) {
    try {
      switch (page) {
        case Page.Unavailable _ ->
            throw new Refusal(ErrorCode.OVERLOADED, "the topic cannot be read just now; retry");
        case Page _ when call.asked.start instanceof Start.Newest -> answerValue(call, page);
        case Page.Events(List<TopicEvent> events, Cursor head) ->
            answer(call, standing, events, head);
        case Page.Expired _ ->
            throw new Refusal(ErrorCode.EXPIRED, "events after this cursor have expired; reload");
        case Page.Requested _ ->
            throw new Refusal(ErrorCode.REQUESTED, "the topic was reset after this cursor; reload");
        case Page.OtherEpoch(Cursor head) -> {
          if (!Certainty.isAhead(call.read.after(), head)) throw unknownCursor();
          if (!asksAgain(call, standing)) throw Subscriber.homeNotHeard();
        }
      }
    } catch (Refusal refusal) {
      call.exchange.answer(HttpReply.of(refusal));
    }
  }

  private void answer(Call call, Standing standing, List<TopicEvent> events, Cursor head)
      throws Refusal {
    Cursor after = call.read.after();
    if (after.seq() > head.seq() && asksAgain(call, standing)) return;
    call.exchange.answer(page(call.read.topic(), events, after, head, standing));
  }

  private void answerValue(Call call, Page page) throws Refusal {
    var latest = LatestValues.foundBy(call.read, page);
    if (latest == null) throw new Refusal(ErrorCode.NOT_READY, "the value has just changed; retry");
    call.exchange.answer(value(latest));
  }

  private static HttpReply value(Frame.Latest latest) {
    return HttpReply.json(200, FrameJson.body(latest));
  }

  /** For a cursor that is ahead of the replica. False if it is not worth waiting for the home. */
  private boolean asksAgain(Call call, Standing standing) throws Refusal {
    if (System.nanoTime() - call.askedNanos >= AHEAD_MAX_NANOS) return false;
    if (Certainty.covers(standing, call.askedNanos)) throw unknownCursor();
    if (standing.cutOff()) return false;
    loop.schedule(() -> ask(call), AHEAD_POLL_MILLIS, MILLISECONDS);
    return true;
  }

  /** Half a reply cannot be taken back, so its connection goes with it. */
  private void drop(Topic topic, Reader reader, Exchange exchange) {
    if (exchange.isOver()) return;
    var refusal = noRoom(topic);
    if (exchange.reply() == null) exchange.answer(HttpReply.of(refusal));
    else reader.connection.wire.channel().close();
  }

  private Refusal noRoom(Topic topic) {
    admission.meters.refusals.add(topic.project(), "history_bytes", 1, System.nanoTime());
    return admission.refuse(ClientAdmission.Reason.MEMORY);
  }

  private static HttpReply page(
      Topic topic, List<TopicEvent> events, Cursor after, Cursor head, Standing standing) {
    var json =
        new JsonWriter(new Page.Events(events, head).heapBytes() + 128)
            .open('{')
            .name("events")
            .open('[');
    for (TopicEvent event : events) {
      json.open('{').member("seq", event.seq()).rawMember("data", event.data()).close('}');
    }
    json.close(']')
        .member(
            "cursor",
            new Cursor(after.epoch(), after.seq() + events.size()).renamedFor(topic).toString())
        .member("head", head.seq())
        .member("lag_ms", lagMillis(standing));
    return HttpReply.json(200, json.close('}'));
  }

  private static OptionalLong lagMillis(Standing standing) {
    if (standing.asOfNanos().isEmpty()) return OptionalLong.empty();
    long lagNanos = Math.max(0, System.nanoTime() - standing.asOfNanos().getAsLong());
    return OptionalLong.of(Math.ceilDiv(lagNanos, 1_000_000));
  }

  private static Refusal unknownCursor() {
    return new Refusal(ErrorCode.UNKNOWN_CURSOR, "the cursor is not from this history; reload");
  }
}
