package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.base.access.Grant;
import lantern.base.cluster.Region;
import lantern.base.fairness.Holdings.Owner;
import lantern.base.identity.TokenId;
import lantern.base.topic.Cursor;
import lantern.base.topic.Feed;
import lantern.base.topic.Freshness;
import lantern.base.topic.Freshness.Standing;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.edge.delivery.Certainty;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.HistorySearch;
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
import lantern.edge.port.protocol.Timestamps;
import lantern.edge.port.protocol.TopicNames;
import org.jspecify.annotations.Nullable;

/** Answers {@code GET /v1/history} and {@code GET /v1/value}. */
record Histories(
    Topics topics,
    Freshness freshness,
    Predicate<Region> isBarredByFile,
    TopicNames names,
    RevokedTokens revoked,
    ClientAdmission admission,
    ScheduledExecutorService loop) {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 1000;
  private static final int PAGE_MAX_BYTES = 512 * 1024;
  private static final int BYTES_WHILE_READING = 16 * 1024;

  /** How often a search is made, if each time the start that it finds is lost before it is read. */
  private static final int MAX_TRIES = 4;

  // A cursor past the head is held for a moment: it is either about to be good, or about to be
  // known for one that the home never issued.
  private static final long AHEAD_MAX_NANOS = SECONDS.toNanos(2);
  private static final long AHEAD_POLL_MILLIS = 25;

  /** The user is null while auth is off. */
  record Reader(@Nullable String user, Requester connection) {
    Topics.Asker asker() {
      return new Topics.Asker(user == null ? connection : user, connection);
    }
  }

  /** It keeps no grant, whose patterns no budget would count. */
  private record Asked(
      Topic topic,
      Start start,
      OptionalLong sinceMillis,
      int limit,
      TokenId token,
      Reader reader,
      long arrivedNanos,
      int tries) {
    Asked again() {
      return new Asked(
          topic, start, sinceMillis, limit, token, reader, System.nanoTime(), tries + 1);
    }
  }

  private record Call(
      Asked asked,
      Topics.Read read,
      HeldPages.Claim claim,
      long askedNanos,
      Exchange exchange,
      boolean isTruncated) {
    /** Its page ends at the head that was searched up to: nothing is known of later events. */
    Call from(HistorySearch.Found found, Cursor head) {
      int events = (int) Math.min(read.maxEvents(), head.seq() - found.afterSeq());
      var rest = read.afterSeq(found.afterSeq()).withLimits(events, read.maxBytes());
      return new Call(asked, rest, claim, askedNanos, exchange, found.isTruncated());
    }
  }

  void read(Query query, boolean isValue, Grant grant, Reader reader, Exchange exchange)
      throws Refusal {
    List<Topic> named = query.topics("topic", names);
    if (named.isEmpty()) throw Refusal.badRequest("the URL needs ?topic=");
    Topic topic = named.getFirst();
    if (named.size() > 1) {
      throw new Refusal(
          topic.isPart() ? ErrorCode.BAD_TOPIC : ErrorCode.BAD_REQUEST,
          "this reads one topic, or one part of a feed, at a time");
    }
    if (!grant.maySubscribe(topic)) throw Subscriber.forbidden(topic);
    exchange.project = topic.project();
    if (isValue && topic.isPart()) throw new Refusal(ErrorCode.BAD_TOPIC, Feed.NO_WATCH);
    Start start = query.single("cursor").map(Start::parse).orElse(new Start.Latest());
    if (start instanceof Start.Malformed) throw new Refusal(ErrorCode.BAD_CURSOR, Start.RULE);
    if (isValue) refuseIfAbandoned(topic.home());
    if (isValue) start = new Start.Newest(start, WatchPace.AT_ONCE);
    var sinceMillis = OptionalLong.empty();
    var last = query.single("last");
    var since = query.single("since");
    if (start instanceof Start.Latest && (last.isPresent() || since.isPresent())) {
      start = last.map(start::orLast).orElse(new Start.First());
      if (start instanceof Start.Mistaken(String advice)) throw Refusal.badRequest(advice);
      sinceMillis = OptionalLong.of(Timestamps.parseSince(since.orElse("0")));
    }
    fetch(
        new Asked(
            topic, start, sinceMillis, limit(query), grant.id(), reader, System.nanoTime(), 1),
        exchange);
  }

  private void fetch(Asked asked, Exchange exchange) {
    // Its client has left, so nothing would give back the room that it took.
    if (exchange.isOver()) return;
    Runnable again = () -> loop.execute(() -> fetch(asked, exchange));
    if (!revoked.fetch(asked.token, again)) return;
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
    revoked.checkReader(asked.token, topic.home());
    Standing standing = freshness.of(topic.home());
    Cursor head = topics.head(topic).orElseThrow(Subscriber::homeNotHeard);
    Cursor after = asked.start.on(topic, head);
    // A cursor may be from a switch that has yet to reach this replica.
    if (Feed.isOff(topic, head.seq())
        && !(Feed.isOnAt(after.seq()) && Certainty.isAhead(after, head))) throw noFeed();
    boolean isValue = asked.start instanceof Start.Newest;
    if (isValue && head.seq() == 0) {
      exchange.answer(value(new Frame.NoValue(topic, head, Frame.Absence.UNUSED), standing));
    } else if (!isValue && after.equals(head)) {
      if (!hasReachedTheStart(asked, standing)) awaitTheStart(asked, exchange);
      else exchange.answer(page(topic, List.of(), after, head, standing, false));
    } else {
      var read =
          isValue
              ? LatestValues.readOf(topic, head, reader.asker())
              : new Topics.Read(topic, after, asked.limit, PAGE_MAX_BYTES, false, reader.asker())
                  .arrivedAt(asked.arrivedNanos)
                  .wantingTimes();
      var claim =
          new HeldPages.Claim(
              new Owner(reader.user, topic.project()),
              () -> loop.execute(() -> drop(topic, reader, exchange)));
      if (!admission.historyPages.tryHold(claim, BYTES_WHILE_READING)) throw noRoom(topic);
      exchange.whenOver(() -> admission.historyPages.release(claim));
      var call = new Call(asked, read, claim, System.nanoTime(), exchange, false);
      if (asked.sinceMillis.isEmpty()) ask(call, standing);
      else
        search(
            call,
            head,
            asked.sinceMillis.getAsLong(),
            found -> askFrom(call.from(found, head), head, standing));
    }
  }

  private void askFrom(Call found, Cursor head, Standing standing) {
    if (!found.read.after().equals(head)) ask(found);
    // What the search found lost may have been replaced, so that the topic was never empty.
    else if (found.isTruncated && !isStillAt(head, found.asked.topic)) searchAgain(found);
    else if (!hasReachedTheStart(found.asked, standing)) awaitTheStart(found);
    else answer(found, standing, List.of(), head);
  }

  /** If not, its head is no cursor for {@code since}: earlier events may yet follow it. */
  private static boolean hasReachedTheStart(Asked asked, Standing standing) {
    long sinceMillis = asked.sinceMillis.orElse(0);
    if (sinceMillis == 0) return true;
    if (standing.asOfNanos().isEmpty()) return false;
    return standing.asOfNanos().getAsLong() - asked.arrivedNanos >= 0
        || System.currentTimeMillis() - lagMillis(standing).getAsLong() >= sinceMillis;
  }

  /** It holds no room meanwhile, so that waiting requests get no other refused. */
  private void awaitTheStart(Asked asked, Exchange exchange) {
    if (asked.reader.connection.isClosed()) return;
    var standing = freshness.of(asked.topic.home());
    if (hasReachedTheStart(asked, standing)) {
      fetch(asked, exchange);
    } else if (standing.cutOff() || System.nanoTime() - asked.arrivedNanos >= AHEAD_MAX_NANOS) {
      String advice = "this replica's copy has yet to reach that time; retry, or ask the home";
      exchange.answer(HttpReply.of(new Refusal(ErrorCode.NOT_READY, advice)));
    } else {
      loop.schedule(() -> awaitTheStart(asked, exchange), AHEAD_POLL_MILLIS, MILLISECONDS);
    }
  }

  private void awaitTheStart(Call call) {
    admission.historyPages.release(call.claim);
    awaitTheStart(call.asked, call.exchange);
  }

  private boolean isStillAt(Cursor head, Topic topic) {
    return topics.fetch(topic, () -> {}) && topics.head(topic).filter(head::equals).isPresent();
  }

  /** The request brought no cursor, so it is not the client's that was lost. */
  private void searchAgain(Call call) {
    if (call.asked.tries == MAX_TRIES) {
      call.exchange.answer(HttpReply.of(unreadable()));
      return;
    }
    admission.historyPages.release(call.claim);
    fetch(call.asked.again(), call.exchange);
  }

  /** A copy that has missed the order to delete it is fed no more, and a value shows no lag. */
  private void refuseIfAbandoned(Region home) throws Refusal {
    if (!isBarredByFile.test(home)) return;
    Standing standing = freshness.of(home);
    if (standing.cutOff() || standing.asOfNanos().isEmpty()) {
      throw new Refusal(
          ErrorCode.NOT_READY,
          "this region is leaving that home's residency list, and does not hear it; ask a listed region");
    }
  }

  private void search(
      Call call, Cursor head, long sinceMillis, Consumer<HistorySearch.Found> then) {
    Runnable refuse = () -> call.exchange.answer(HttpReply.of(unreadable()));
    var _ =
        HistorySearch.find(topics, call.read, head.seq(), sinceMillis, loop)
            .thenAccept(found -> found.ifPresentOrElse(then, refuse));
  }

  /** Answers 410, with the oldest cursor that still works. */
  private void answerGone(Call call, Cursor head, ErrorCode code, String advice) {
    var read = call.read;
    if (Feed.isOff(read.topic(), head.seq())) {
      call.exchange.answer(HttpReply.of(noFeed()));
      return;
    }
    var first =
        new Topics.Read(read.topic(), new Cursor(head.epoch(), 0), 1, 1, false, read.asker());
    search(
        new Call(call.asked, first, call.claim, call.askedNanos, call.exchange, false),
        head,
        0,
        found -> {
          var oldest = new Cursor(head.epoch(), found.afterSeq()).renamedFor(read.topic());
          var json = HttpReply.error(new JsonWriter().open('{'), code, advice);
          json.member("oldest", oldest.toString()).close('}');
          call.exchange.answer(HttpReply.json(code.httpStatus(), json));
        });
  }

  private static int limit(Query query) throws Refusal {
    String text = query.single("limit").orElse(null);
    if (text == null) return query.single("last").isPresent() ? MAX_LIMIT : DEFAULT_LIMIT;
    try {
      long limit = Long.parseLong(text);
      if (limit > 0) return (int) Math.min(limit, MAX_LIMIT);
    } catch (NumberFormatException notANumber) {
      // It gets the same advice as a number that is too low.
    }
    throw Refusal.badRequest("limit is a whole number from 1 to 1000");
  }

  private void ask(Call call) {
    ask(call, freshness.of(call.read.topic().home()));
  }

  /** The standing is read before the head and the page, so that what it says is true of them. */
  private void ask(Call call, Standing standing) {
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
        case Page.Unavailable _ -> throw unreadable();
        case Page _ when call.asked.start instanceof Start.Newest ->
            answerValue(call, standing, page);
        case Page.Events(List<TopicEvent> events, Cursor head) ->
            answer(call, standing, events, head);
        case Page _ when call.asked.sinceMillis.isPresent() -> searchAgain(call);
        case Page.Expired(Cursor head) ->
            answerGone(
                call, head, ErrorCode.EXPIRED, "events after this cursor have expired; reload");
        case Page.Requested(Cursor head) ->
            answerGone(
                call, head, ErrorCode.REQUESTED, "the topic was reset after this cursor; reload");
        case Page.OtherEpoch(Cursor head) -> {
          if (!Certainty.isAhead(call.read.after(), head)) answerUnknown(call, head);
          else if (!settlesAhead(call, head, standing)) throw Subscriber.homeNotHeard();
        }
      }
    } catch (Refusal refusal) {
      call.exchange.answer(HttpReply.of(refusal));
    }
  }

  private void answer(Call call, Standing standing, List<TopicEvent> events, Cursor head) {
    Cursor after = call.read.after();
    if (after.seq() > head.seq() && settlesAhead(call, head, standing)) return;
    call.exchange.answer(page(call.read.topic(), events, after, head, standing, call.isTruncated));
  }

  private void answerValue(Call call, Standing standing, Page page) throws Refusal {
    var latest = LatestValues.foundBy(call.read, page);
    if (latest == null) throw new Refusal(ErrorCode.NOT_READY, "the value has just changed; retry");
    call.exchange.answer(value(latest, standing));
  }

  private static HttpReply value(Frame.Latest latest, Standing standing) {
    var lagMillis = lagMillis(standing);
    var state = Frame.State.of(standing.cutOff(), lagMillis);
    return HttpReply.json(200, FrameJson.body(latest, state, lagMillis));
  }

  /** For a cursor that is ahead of the replica. False if it is not worth waiting for the home. */
  private boolean settlesAhead(Call call, Cursor head, Standing standing) {
    if (System.nanoTime() - call.askedNanos >= AHEAD_MAX_NANOS) return false;
    if (Certainty.covers(standing, call.askedNanos)) answerUnknown(call, head);
    else if (standing.cutOff()) return false;
    else loop.schedule(() -> ask(call), AHEAD_POLL_MILLIS, MILLISECONDS);
    return true;
  }

  /** Half a reply cannot be taken back, so its connection goes with it. */
  private void drop(Topic topic, Reader reader, Exchange exchange) {
    if (exchange.isOver()) return;
    var refusal = noRoom(topic);
    if (exchange.reply() == null) exchange.answer(HttpReply.of(refusal));
    else reader.connection.close();
  }

  private Refusal noRoom(Topic topic) {
    admission.meters.refusals.add(topic.project(), "history_bytes", 1, System.nanoTime());
    return admission.refuse(ClientAdmission.Reason.MEMORY);
  }

  private static HttpReply page(
      Topic topic,
      List<TopicEvent> events,
      Cursor after,
      Cursor head,
      Standing standing,
      boolean isTruncated) {
    var json =
        new JsonWriter(new Page.Events(events, head).heapBytes() + 128)
            .open('{')
            .name("events")
            .open('[');
    for (TopicEvent event : events) {
      json.open('{').member("seq", event.seq()).rawMember("data", event.data());
      if (event.hasTime()) json.member("time", Timestamps.format(event.timeMillis()));
      json.close('}');
    }
    json.close(']')
        .member(
            "cursor",
            new Cursor(after.epoch(), after.seq() + events.size()).renamedFor(topic).toString())
        .member("head", head.seq())
        .member("lag_ms", lagMillis(standing));
    if (isTruncated) json.rawMember("truncated", "true".getBytes(UTF_8));
    return HttpReply.json(200, json.close('}'));
  }

  private static OptionalLong lagMillis(Standing standing) {
    if (standing.asOfNanos().isEmpty()) return OptionalLong.empty();
    long lagNanos = Math.max(0, System.nanoTime() - standing.asOfNanos().getAsLong());
    return OptionalLong.of(Math.ceilDiv(lagNanos, 1_000_000));
  }

  private static Refusal noFeed() {
    return new Refusal(ErrorCode.NO_FEED, Feed.OFF);
  }

  private static Refusal unreadable() {
    return new Refusal(ErrorCode.OVERLOADED, "the topic cannot be read just now; retry");
  }

  private void answerUnknown(Call call, Cursor head) {
    answerGone(call, head, ErrorCode.UNKNOWN_CURSOR, "the cursor is not from this history; reload");
  }
}
