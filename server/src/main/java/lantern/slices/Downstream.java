package lantern.slices;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * A replica's end of one gateway's link. Slices and pages are each sent against credit from the
 * gateway. Without it the gateway lags, or its reads wait.
 */
final class Downstream {
  /** Pages wait for this, so that slices never queue behind many of them. */
  private static final int CLEAR_BYTES = 512 << 10;

  /**
   * Only a few MiB of answers are sent without credit, so this gateway asks and does not listen.
   */
  private static final int HOPELESS_BYTES = 64 << 20;

  private static final long SILENT_NANOS = SECONDS.toNanos(10);

  /** Its number in the watch tables. */
  final int slot;

  /** In its filter, over all lanes. */
  int topics;

  private final String name;
  private final Link link;
  private final FrameBatcher<Reply> batcher;
  private final GatewayService.Source source;
  private final Map<LaneId, Slicer> slicers;
  private final TaskQueue inbox;
  private final Desertions desertions;
  private final Topics.Reader reader;

  /** Changes to the filter, and urgent reads. */
  private final ArrayDeque<Request.DeferredRequest> deferredRequests = new ArrayDeque<>();

  /** Other reads, which wait for those. */
  private final ArrayDeque<Request.DeferredRequest> reads = new ArrayDeque<>();

  /** The reader bounds these. */
  private final ArrayDeque<Reply.Paged> pages = new ArrayDeque<>();

  /** The reads in both queues, and the filters' topics. */
  private long chores;

  private long sliceCreditBytes;
  private long pageCreditBytes;

  /** Null unless it uses this replica. */
  private @Nullable Census census;

  private Taker taker = Taker.OF_ALL_LANES;
  private boolean hasLeft;

  Downstream(
      int slot,
      Link link,
      GatewayService.Source source,
      Map<LaneId, Slicer> slicers,
      TaskQueue inbox,
      Desertions desertions) {
    this.desertions = desertions;
    var parts = new PartCodec();
    this.slot = slot;
    this.name = Request.label(link.peer().name());
    this.link = link;
    this.batcher = new FrameBatcher<>(link, (reply, out) -> reply.writeTo(out, parts));
    this.source = source;
    this.slicers = slicers;
    this.inbox = inbox;
    this.reader = source.readers().get();
  }

  void receive(Request request, long nowNanos) {
    switch (request) {
      case Request.Attach(Census latest, Taker who) -> {
        census = latest;
        taker = who;
      }
      case Request.StandBy(Taker who, boolean wasCrowded) -> {
        taker = who;
        if (census != null && !wasCrowded) desert(nowNanos);
        if (census != null) leave();
      }
      case Request.Publish publish -> publish(publish, nowNanos);
      case Request.Follow follow -> {
        // A gateway with a newer config file may know of more lanes.
        if (slicers.get(follow.lane()) instanceof Slicer lane) lane.follow(this, follow, nowNanos);
      }
      case Request.Filter filter when filter.verb() == Request.Verb.RESUME ->
          filter(filter, nowNanos);
      case Request.DeferredRequest deferred -> {
        chores += deferred instanceof Request.Filter filter ? choresOf(filter) : 1;
        (deferred instanceof Request.Read read && !read.isUrgent() ? reads : deferredRequests)
            .add(deferred);
      }
      case Request.Credit(long sliceBytes, long pageBytes) -> {
        sliceCreditBytes += sliceBytes;
        pageCreditBytes += pageBytes;
      }
    }
  }

  /** Takes up watches and reads for about that many topics. Returns whether more wait. */
  boolean work(long atMost, long nowNanos) {
    for (long until = chores - atMost; chores > until && hasChores(); ) {
      switch ((deferredRequests.isEmpty() ? reads : deferredRequests).removeFirst()) {
        case Request.Filter filter -> {
          chores -= choresOf(filter);
          filter(filter, nowNanos);
        }
        case Request.Read request -> {
          chores--;
          read(request);
        }
      }
    }
    return hasChores();
  }

  long chores() {
    return chores;
  }

  /** Whether it may be sent its slices of another entry. */
  boolean hasRoom() {
    return sliceCreditBytes > 0 && !hasLeft && !link.isClosed();
  }

  void send(Reply reply, long nowNanos) {
    if (reply instanceof Reply.Slice slice) sliceCreditBytes -= slice.creditBytes();
    batcher.add(reply, nowNanos);
  }

  /** Ends a turn. Returns whether pages wait only for the link to take what it has. */
  boolean flush(long nowNanos) {
    while (hasPageToSend() && link.queuedBytes() < CLEAR_BYTES)
      sendPage(pages.removeFirst(), nowNanos);
    batcher.flush(nowNanos);
    return hasPageToSend();
  }

  /** Closes a link that is of no more use, and returns whether it is closed. */
  boolean closeIfGone(Departures departures, long nowNanos) {
    if (link.silenceNanos(nowNanos) > SILENT_NANOS || link.queuedBytes() > HOPELESS_BYTES) {
      link.close();
    }
    if (!link.isClosed()) return false;
    if (census != null && !taker.isReplica())
      departures.add(new Departures.Departed(name, census, nowNanos));
    if (census != null) desert(nowNanos);
    leave();
    return true;
  }

  /** Whether it knows of no columns, and so needs a replica that serves every lane. */
  boolean takesAllLanes() {
    return taker.equals(Taker.OF_ALL_LANES);
  }

  /** Its filter is to be dropped. */
  boolean hasLeft() {
    return hasLeft;
  }

  Optional<GatewayService.Attached> attached() {
    if (census == null) return Optional.empty();
    return Optional.of(new GatewayService.Attached(name, taker, census, topics));
  }

  private boolean hasChores() {
    return !deferredRequests.isEmpty() || !reads.isEmpty();
  }

  private static int choresOf(Request.Filter filter) {
    return Math.max(1, filter.topics().size());
  }

  private void sendPage(Reply.Paged paged, long nowNanos) {
    pageCreditBytes -= paged.creditBytes();
    batcher.add(paged, nowNanos);
    reader.release(paged.page());
  }

  private boolean hasPageToSend() {
    return !pages.isEmpty() && pageCreditBytes > 0 && !hasLeft;
  }

  private void desert(long nowNanos) {
    if (taker.isReplica()) desertions.add(nowNanos);
  }

  private void leave() {
    if (!hasLeft) reader.close();
    hasLeft = true;
    census = null;
    deferredRequests.clear();
    reads.clear();
    chores = 0;
    pages.clear();
  }

  private void read(Request.Read request) {
    Consumer<Topics.Answer> answer = page -> inbox.add(nowNanos -> take(request, page, nowNanos));
    request.parse().ifPresentOrElse(read -> reader.read(read, answer), link::close);
  }

  private void take(Request.Read request, Topics.Answer page, long nowNanos) {
    var paged = new Reply.Paged(request.id(), page);
    if (request.isUrgent()) sendPage(paged, nowNanos);
    else pages.add(paged);
  }

  private void filter(Request.Filter request, long nowNanos) {
    if (slicers.get(request.lane()) instanceof Slicer lane) lane.filter(this, request, nowNanos);
    else if (request.verb() == Request.Verb.WATCH) {
      request.topics().forEach(topic -> send(new Reply.NoHead(topic), nowNanos));
    }
  }

  private void publish(Request.Publish request, long nowNanos) {
    var drafts = request.drafts();
    if (!Draft.areWithinLimits(drafts)) throw new WireReader.Malformed("a publish breaks a limit");
    // A gateway with a newer config file may know of more regions.
    boolean homesExist = drafts.stream().allMatch(one -> source.topology().has(one.topic().home()));
    if (homesExist) {
      long askedAtNanos = Math.min(request.askedAtNanos(), nowNanos);
      source.publisher().publish(drafts, askedAtNanos, outcomes -> answer(request.id(), outcomes));
    } else {
      answer(request.id(), Collections.nCopies(drafts.size(), Outcome.Refused.HOME_UNREACHABLE));
    }
  }

  private void answer(long id, List<Outcome> outcomes) {
    inbox.add(nowNanos -> send(new Reply.Outcomes(id, outcomes), nowNanos));
  }
}
