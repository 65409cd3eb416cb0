package lantern.remote;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.LongConsumer;
import lantern.peer.Link;
import lantern.peer.WireReader;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.remote.Fanout.Watch;
import lantern.topic.Event;
import org.jspecify.annotations.Nullable;

/**
 * A replica's end of one gateway's link. While the link is backed up it drops events and notes only
 * which topics have moved, so a slow gateway holds no backlog here. It reads what it missed later.
 */
final class Downstream {
  /** Pages and missed heads wait for this, so that live events never queue behind many of them. */
  private static final int CLEAR_BYTES = 512 << 10;

  private static final int BACKED_UP_BYTES = 4 << 20;

  /** Only answers are sent past the last limit, so this gateway asks and does not listen. */
  private static final int HOPELESS_BYTES = 16 << 20;

  private static final long SILENT_NANOS = SECONDS.toNanos(10);

  /** A gateway that comes or goes with 100,000 topics must not hold up the others' events. */
  private static final int CHORES_PER_TURN = 250;

  private final String name;
  private final Link link;
  private final Outbox<Reply> outbox;
  private final GatewayService.Source source;
  private final Fanout fanout;
  private final Inbox inbox;
  private final PageQueue pages;
  private final Map<Long, Watch> watches = new HashMap<>();

  /** Watches whose head the gateway has yet to be told. They are sent no events. */
  private final SequencedSet<Watch> behind = new LinkedHashSet<>();

  /** Watches to start or end, in order. */
  private final ArrayDeque<LongConsumer> chores = new ArrayDeque<>();

  /** Null while this replica is only its spare. */
  private @Nullable Census census;

  private Reply.@Nullable Progress reported;

  Downstream(Link link, GatewayService.Source source, Fanout fanout, Inbox inbox) {
    this.name = Request.label(link.peer().name());
    this.link = link;
    this.outbox = new Outbox<>(link);
    this.source = source;
    this.fanout = fanout;
    this.inbox = inbox;
    this.pages = new PageQueue(source.topics(), inbox);
  }

  void receive(Request request, long nowNanos) {
    switch (request) {
      case Request.Attach(Census latest) -> census = latest;
      case Request.StandBy() -> detach();
      case Request.Watch(long id, var topic) -> watch(new Watch(this, id, topic), nowNanos);
      case Request.Unwatch(long id) -> unwatch(id);
      case Request.Read read -> {
        if (!pages.offer(read)) outbox.add(new Reply.NoPage(read.id()), nowNanos);
      }
      case Request.HoldPages(boolean hold) -> pages.isPaused = hold;
      case Request.Publish publish -> publish(publish, nowNanos);
    }
  }

  void published(Watch watch, Event event, long nowNanos) {
    if (link.queuedBytes() > BACKED_UP_BYTES) behind.add(watch);
    else if (behind.isEmpty() || !behind.contains(watch)) {
      outbox.add(new Reply.Live(watch.id(), event.seq(), event.data()), nowNanos);
    }
  }

  void jumped(Watch watch, long nowNanos) {
    if (link.queuedBytes() > BACKED_UP_BYTES) behind.add(watch);
    else sendHead(watch, nowNanos);
  }

  /** Returns whether more waits for a turn, or for room on the link. */
  boolean turn(Reply.@Nullable Progress progress, long nowNanos) {
    for (int i = 0; i < CHORES_PER_TURN && !chores.isEmpty(); i++) chores.remove().accept(nowNanos);
    while (!behind.isEmpty() && isClear()) sendHead(behind.getFirst(), nowNanos);
    if (progress != null && behind.isEmpty()) report(progress, nowNanos);
    while (pages.hasNext() && isClear()) outbox.add(pages.next(), nowNanos);
    pages.startReads(CHORES_PER_TURN);
    outbox.flush(nowNanos);
    return !chores.isEmpty() || !behind.isEmpty() || pages.hasNext() || pages.canStart();
  }

  boolean endIfGone(long nowNanos) {
    if (link.silenceNanos(nowNanos) > SILENT_NANOS || link.queuedBytes() > HOPELESS_BYTES) {
      link.close();
    }
    if (link.isClosed()) detach();
    return link.isClosed() && chores.isEmpty();
  }

  Optional<GatewayService.Attached> attached() {
    return Optional.ofNullable(census)
        .map(latest -> new GatewayService.Attached(name, latest, watches.size()));
  }

  private boolean isClear() {
    return link.queuedBytes() < CLEAR_BYTES;
  }

  private void watch(Watch watch, long nowNanos) {
    if (watches.containsKey(watch.id())) throw new WireReader.Malformed("an id is used twice");
    if (fanout.admit()) {
      watches.put(watch.id(), watch);
      chores.add(laterNanos -> start(watch, laterNanos));
    } else {
      outbox.add(new Reply.NoHead(watch.id()), nowNanos);
    }
  }

  private void start(Watch watch, long nowNanos) {
    if (!watches.containsKey(watch.id())) return;
    Runnable again = () -> inbox.add(laterNanos -> start(watch, laterNanos));
    if (!source.topics().fetch(watch.topic(), again)) return;
    if (fanout.start(watch)) {
      jumped(watch, nowNanos);
    } else {
      unwatch(watch.id());
      outbox.add(new Reply.NoHead(watch.id()), nowNanos);
    }
  }

  private void sendHead(Watch watch, long nowNanos) {
    behind.remove(watch);
    var head = fanout.head(watch.topic()).orElseThrow();
    // The gateway trusts a head by the last report, which a lane fetched again has made untrue.
    var home = watch.topic().home();
    if (reported != null) {
      reported.setBack(home, source.freshness().of(home)).ifPresent(it -> report(it, nowNanos));
    }
    outbox.add(new Reply.Head(watch.id(), head), nowNanos);
  }

  private void report(Reply.Progress progress, long nowNanos) {
    reported = progress;
    outbox.add(progress, nowNanos);
  }

  private void unwatch(long id) {
    var watch = watches.remove(id);
    if (watch == null) return;
    chores.add(
        _ -> {
          behind.remove(watch);
          fanout.remove(watch);
        });
  }

  private void detach() {
    census = null;
    List.copyOf(watches.keySet()).forEach(this::unwatch);
    pages.clear();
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
    inbox.add(nowNanos -> outbox.add(new Reply.Outcomes(id, outcomes), nowNanos));
  }
}
