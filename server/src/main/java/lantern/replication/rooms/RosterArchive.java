package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.presence.MemberNote.LEAVE_MATTERS_NANOS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import lantern.base.log.Entry;
import lantern.base.presence.StoredRoster;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/**
 * Gives a lane's new leader the rosters that those before it stored, and knows how old they are.
 */
final class RosterArchive {
  private static final int READS_AT_A_TIME = 256;

  /** A roster whose handover differs is stored again, so this number must seldom change. */
  private static final long ZERO_SLACK_MILLIS = 1000;

  /** After that the room does without, so that a slow disk freezes no roster. */
  private static final long READ_WITHIN_NANOS = SECONDS.toNanos(5);

  /** A term's last commit, and the clocks when this process last saw it. */
  private record Sighting(
      long laneMillis, OptionalLong workedNanos, long wallMillis, long atNanos) {
    /** A process that has just started has only wall clocks to say how long its home was down. */
    long workedNanos(StoredRoster.Handover handover) {
      long downMillis = Math.max(0, wallMillis - (handover.zeroMillis() + laneMillis));
      return workedNanos.orElse(atNanos - MILLISECONDS.toNanos(downMillis));
    }
  }

  private static final class Recall {
    final Topic topic;
    final ObjLongConsumer<StoredRoster> heir;
    final Runnable then;
    final long askedNanos;
    volatile boolean isWaiting;
    volatile @Nullable Page page;

    Recall(Topic topic, ObjLongConsumer<StoredRoster> heir, Runnable then, long askedNanos) {
      this.topic = topic;
      this.heir = heir;
      this.then = then;
      this.askedNanos = askedNanos;
    }
  }

  private final Topics topics;
  private final Queue<Recall> waiting = new ArrayDeque<>();
  private final List<Recall> underWay = new ArrayList<>();

  /** The recent terms. */
  private final Map<Long, Sighting> lastSeen = new HashMap<>();

  private long term;
  private long zeroMillis;

  RosterArchive(Topics topics) {
    this.topics = topics;
  }

  /** Takes the lane's last commit, and when the lane last worked, if that is known. */
  void observe(Entry committed, OptionalLong workingAtNanos, long wallMillis, long nowNanos) {
    if (committed.term() != term) {
      lastSeen.values().removeIf(it -> nowNanos - it.atNanos >= LEAVE_MATTERS_NANOS);
    }
    term = committed.term();
    lastSeen.put(term, new Sighting(committed.clockMillis(), workingAtNanos, wallMillis, nowNanos));
    long latest = wallMillis - committed.clockMillis();
    if (Math.abs(latest - zeroMillis) > ZERO_SLACK_MILLIS) zeroMillis = latest;
  }

  long zeroMillis() {
    return zeroMillis;
  }

  long term() {
    return term;
  }

  /**
   * Gives the heir that topic's roster, if its leader worked lately, and when that was. {@code
   * then} runs in a turn.
   */
  void recall(Topic topic, ObjLongConsumer<StoredRoster> heir, Runnable then, long nowNanos) {
    waiting.add(new Recall(topic, heir, then, nowNanos));
  }

  void forgetRecalls() {
    waiting.clear();
    underWay.clear();
  }

  boolean isRecalling() {
    return !waiting.isEmpty() || !underWay.isEmpty();
  }

  void turn(long nowNanos) {
    while (underWay.size() < READS_AT_A_TIME && !waiting.isEmpty()) underWay.add(waiting.remove());
    underWay.removeIf(
        recall -> {
          if (!tryRead(recall) && nowNanos - recall.askedNanos < READ_WITHIN_NANOS) return false;
          recall.then.run();
          return true;
        });
  }

  private boolean tryRead(Recall recall) {
    if (recall.isWaiting) return false;
    if (recall.page instanceof Page page && !(page instanceof Page.Unavailable)) {
      if (page instanceof Page.Events(var events, _) && !events.isEmpty()) {
        bequeath(events.getFirst().data(), recall.heir);
      }
      return true;
    }
    recall.isWaiting = true;
    if (!topics.fetch(recall.topic, () -> recall.isWaiting = false)) return false;
    recall.isWaiting = false;
    if (!(topics.head(recall.topic).orElse(null) instanceof Cursor head)) return false;
    if (head.seq() == 0) return true;
    recall.isWaiting = true;
    // As a replay under way, since that may read what has expired.
    topics.read(
        new Topics.Read(recall.topic, new Cursor(head.epoch(), head.seq() - 1), 1, 1, true),
        page -> {
          recall.page = page;
          recall.isWaiting = false;
        });
    return false;
  }

  private void bequeath(byte[] data, ObjLongConsumer<StoredRoster> heir) {
    if (StoredRoster.parse(data) instanceof StoredRoster stored
        && stored.handover() instanceof StoredRoster.Handover handover
        && lastSeen.get(handover.term()) instanceof Sighting last) {
      heir.accept(stored, last.workedNanos(handover));
    }
  }
}
