package lantern.slices.consume;

import static java.util.Objects.requireNonNull;
import static lantern.base.cluster.Invariants.check;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import lantern.base.batch.PartUnpacker;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.CopyOnWriteMap;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.slices.message.FrameBatcher;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;

/**
 * A consumer's side of one stream: the topics that it has asked for, and its position in each lane.
 * That is all that another replica needs to go on where this one stopped.
 */
final class Filter {
  /** A replica takes up a message at a time, between passes. */
  private static final int TOPICS_PER_MESSAGE = 64;

  private enum State {
    /** Its watch has yet to be sent, for the first time or again. */
    UNASKED,
    ASKED,
    /** The replica gave no head, and is asked again at the next sweep. */
    REFUSED,
    /** Its head has every event through its lane's position. */
    CURRENT
  }

  private static final class Watch {
    final TopicDigest digest;
    final Mirror.Item item;
    final LanePosition lane;
    State state = State.UNASKED;

    Watch(Mirror.Item item, LanePosition lane) {
      this.digest = TopicDigest.of(item.topic);
      this.item = item;
      this.lane = lane;
    }
  }

  private final Mirror mirror;
  private final Map<LaneId, LanePosition> lanes = new LinkedHashMap<>();
  private final Map<Region, List<LanePosition>> homes = new CopyOnWriteMap<>();

  /** The homes that the config file of the replica in use has yet to list. */
  private final Set<Region> unfollowed = new HashSet<>();

  private final Map<TopicDigest, Watch> watches = new Object2ObjectOpenHashMap<>();
  private final List<Watch> unasked = new ArrayList<>();
  private final List<Watch> refused = new ArrayList<>();
  private final List<Watch> dropped = new ArrayList<>();

  /** Unasked ones whose lanes {@linkplain LanePosition#noteRestart await a verdict}. */
  private final Map<LanePosition, List<Watch>> doubted = new HashMap<>();

  Filter(Share share, Mirror mirror) {
    this.mirror = mirror;
    addLanes(share);
  }

  /** A home that is removed keeps its positions, since the replica goes on streaming them. */
  void addLanes(Share share) {
    for (var home : share.homes()) {
      if (homes.containsKey(home)) continue;
      var added =
          share.lanes().stream()
              .filter(id -> id.home().equals(home))
              .map(LanePosition::new)
              .toList();
      added.forEach(position -> lanes.put(position.lane, position));
      homes.put(home, added);
      unfollowed.add(home);
    }
  }

  /** The taps have all that the home acknowledged before this. Safe on any thread. */
  OptionalLong asOfNanos(Region home) {
    return earliest(home, LanePosition::asOfNanos);
  }

  /** See {@link LanePosition#offeredAsOfNanos}. */
  OptionalLong offeredAsOfNanos(Region home) {
    return earliest(home, LanePosition::offeredAsOfNanos);
  }

  void add(Mirror.Item item, LaneId lane) {
    var watch = new Watch(item, requireNonNull(lanes.get(lane)));
    check(watches.put(watch.digest, watch) == null, "a topic is in the filter once");
    ask(watch);
  }

  /** Starts the stream on a replica. A position may advance only once its whole filter is there. */
  void resume(Set<Region> listed, FrameBatcher<SliceRequest> batcher, long nowNanos) {
    unasked.clear();
    refused.clear();
    dropped.clear();
    doubted.clear();
    unfollowed.addAll(homes.keySet());
    follow(listed, batcher, nowNanos);
    for (var watch : watches.values()) if (watch.state != State.CURRENT) ask(watch);
  }

  /** Starts the streams of those homes that the replica has come to list. */
  void follow(Set<Region> listed, FrameBatcher<SliceRequest> batcher, long nowNanos) {
    if (unfollowed.isEmpty() || Collections.disjoint(listed, unfollowed)) return;
    Predicate<LanePosition> isDue =
        it -> unfollowed.contains(it.lane.home()) && listed.contains(it.lane.home());
    var withHeads =
        watches.values().stream().filter(it -> it.item.hasHead() && isDue.test(it.lane)).toList();
    send(SliceRequest.Verb.RESUME, withHeads, batcher, nowNanos);
    for (var lane : lanes.values())
      if (isDue.test(lane)) batcher.add(lane.follow(nowNanos), nowNanos);
    unfollowed.removeAll(listed);
  }

  /**
   * Tells the homes of the positions that were given up, which may show a rollback, and ends the
   * waits for their verdicts.
   */
  void testify(FrameBatcher<SliceRequest> batcher, long nowNanos) {
    for (var position : lanes.values()) {
      for (var testimony : position.testimonyDue(nowNanos)) {
        batcher.add(new SliceRequest.Testify(position.lane, testimony), nowNanos);
      }
      position.reviewDoubt(nowNanos);
      if (!position.isDoubted() && doubted.remove(position) instanceof List<Watch> waited)
        unasked.addAll(waited);
    }
  }

  private void refuseUnfollowed() {
    Predicate<Watch> isUnfollowed = watch -> unfollowed.contains(watch.lane.lane.home());
    var found = unasked.stream().filter(isUnfollowed).toList();
    unasked.removeIf(isUnfollowed);
    found.forEach(this::refuse);
  }

  private void refuse(Watch watch) {
    watch.state = State.REFUSED;
    refused.add(watch);
    mirror.release(watch.item);
  }

  /** Sends what has changed in the filter. */
  void send(FrameBatcher<SliceRequest> batcher, long nowNanos) {
    if (!unfollowed.isEmpty() && !unasked.isEmpty()) refuseUnfollowed();
    send(SliceRequest.Verb.UNWATCH, dropped, batcher, nowNanos);
    send(SliceRequest.Verb.WATCH, unasked, batcher, nowNanos);
    for (var watch : unasked) watch.state = State.ASKED;
    dropped.clear();
    unasked.clear();
  }

  /**
   * Looks at each reply as it comes, and says whether it may be taken before those that wait. A
   * head covers every slice of its topic that was sent before it, so a new client need not wait for
   * a stream that others keep behind.
   */
  boolean mayOvertake(SliceReply.Streamed reply, Link from) {
    return switch (reply) {
      case SliceReply.Slice _ -> false;
      case SliceReply.Position position -> {
        laneOf(position).receive(position, from);
        yield false;
      }
      case SliceReply.Head(TopicDigest topic, _, _) -> !answered(topic).lane.awaitsSetback();
      case SliceReply.NoHead _ -> true;
    };
  }

  /** Returns how many bytes it has unpacked. */
  long take(SliceReply.Streamed reply, PartUnpacker unpacker, Link from, long nowNanos) {
    switch (reply) {
      case SliceReply.Slice slice -> {
        return take(slice, unpacker);
      }
      case SliceReply.Position position -> take(position, from, nowNanos);
      case SliceReply.Head(TopicDigest topic, long seq, Epoch quietSince) -> {
        var watch = answered(topic);
        var head = new Cursor(watch.lane.epoch(), seq);
        if (watch.item.hasHead()) watch.lane.countStaleHeads(-1);
        watch.state = State.CURRENT;
        mirror.jump(watch.item, head, quietSince);
      }
      case SliceReply.NoHead(TopicDigest topic) -> refuse(answered(topic));
    }
    return 0;
  }

  /** Asks again for the topics that were refused. */
  void retry() {
    for (var watch : refused) if (watch.equals(watches.get(watch.digest))) ask(watch);
    refused.clear();
  }

  private long take(SliceReply.Slice slice, PartUnpacker unpacker) {
    var watch = watches.get(slice.topic());
    if (watch == null || watch.state != State.CURRENT) return 0;
    var item = watch.item;
    long[] bytes = {0};
    unpacker.unpack(
        slice.part(),
        item.topic,
        slice.firstSeq(),
        item.seq() + 1,
        event -> {
          bytes[0] += event.data().length;
          boolean isReset = event.data().length == 0;
          if (!isReset && event.seq() != item.seq() + 1) {
            // The position was on a history that the replica has lost, so events were passed over.
            watch.lane.countStaleHeads(1);
            ask(watch);
            return false;
          }
          if (isReset) mirror.reset(item, new Cursor(watch.lane.epoch(), event.seq()));
          else mirror.publish(item, watch.lane.epoch(), event);
          return true;
        });
    return bytes[0];
  }

  private void take(SliceReply.Position position, Link from, long nowNanos) {
    var lane = laneOf(position);
    if (position.isRestart()) {
      lane.noteRestart(position, nowNanos);
      for (var watch : watches.values()) {
        if (watch.state != State.CURRENT || !watch.lane.equals(lane)) continue;
        lane.countStaleHeads(1);
        ask(watch);
      }
    }
    mirror.flush();
    lane.take(position, from, nowNanos);
  }

  private Watch answered(TopicDigest topic) {
    if (watches.get(topic) instanceof Watch watch && watch.state == State.ASKED) return watch;
    throw new WireReader.Malformed("a watch is answered that was not waiting");
  }

  private OptionalLong earliest(Region home, Function<LanePosition, OptionalLong> time) {
    var ofHome = homes.get(home);
    if (ofHome == null) return OptionalLong.empty();
    var nanos = time.apply(ofHome.getFirst());
    for (var lane : ofHome) nanos = LanePosition.earlier(nanos, time.apply(lane));
    return nanos;
  }

  private LanePosition laneOf(SliceReply.Position position) {
    if (lanes.get(position.lane()) instanceof LanePosition lane) return lane;
    throw new WireReader.Malformed("a lane is streamed that is not followed");
  }

  private void ask(Watch watch) {
    watch.state = State.UNASKED;
    boolean waits = watch.lane.isDoubted() && watch.item.hasHead();
    (waits ? doubted.computeIfAbsent(watch.lane, _ -> new ArrayList<>()) : unasked).add(watch);
  }

  /** Not while an answer is owed, which could be taken for that of a later watch. */
  boolean tryDrop(Topic topic) {
    var watch = watches.get(TopicDigest.of(topic));
    if (watch == null || watch.state == State.UNASKED || watch.state == State.ASKED) return false;
    if (watch.state == State.REFUSED && watch.item.hasHead()) watch.lane.countStaleHeads(-1);
    watches.remove(watch.digest);
    dropped.add(watch);
    return true;
  }

  private static void send(
      SliceRequest.Verb verb,
      List<Watch> watches,
      FrameBatcher<SliceRequest> batcher,
      long nowNanos) {
    if (watches.isEmpty()) return;
    var byLane = new LinkedHashMap<LanePosition, List<TopicDigest>>();
    for (var watch : watches)
      byLane.computeIfAbsent(watch.lane, _ -> new ArrayList<>()).add(watch.digest);
    byLane.forEach(
        (lane, topics) -> {
          for (int from = 0; from < topics.size(); from += TOPICS_PER_MESSAGE) {
            var some = topics.subList(from, Math.min(topics.size(), from + TOPICS_PER_MESSAGE));
            batcher.add(new SliceRequest.Filter(verb, lane.lane, some), nowNanos);
          }
        });
  }
}
