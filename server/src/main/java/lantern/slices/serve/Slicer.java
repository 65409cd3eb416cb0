package lantern.slices.serve;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.base.batch.AppliedLane;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.peer.TaskQueue;
import lantern.base.peer.WireReader;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.jspecify.annotations.Nullable;

/**
 * Sends each gateway its part of one lane's batches, still compressed. Keeping up and catching up
 * are the same work: a pass over the log from some position, which serves every gateway that is at
 * an entry as the pass reaches it. So a slow gateway holds a position here, and no backlog.
 */
final class Slicer {
  private static final int PASS_BYTES = 512 << 10;
  private static final int LOAD_BYTES = 1 << 20;

  private final LaneId id;
  private final AppliedLane lane;
  private final SliceService.Source source;
  private final TaskQueue inbox;
  private final WatchTable table = new WatchTable();
  private final Watermarks marks = new Watermarks();
  private final Map<Downstream, ConsumerCursor> followers = new LinkedHashMap<>();

  /** By seat: those that the entry which is being sliced is for. */
  private final @Nullable Downstream[] consumers = new Downstream[SliceService.MAX_LINKS];

  private final IntList watchers = new IntArrayList();

  /** Every follower has been sent all through this entry. */
  private @Nullable LogId levelAt;

  private int countedTopics;
  private boolean isLoading;
  private boolean isOldestsTurn;

  Slicer(LaneId id, SliceService.Source source, TaskQueue inbox) {
    this.id = id;
    this.lane = source.lanes().apply(id);
    this.source = source;
    this.inbox = inbox;
  }

  void follow(Downstream gateway, SliceRequest.Follow request, long nowNanos) {
    followerOf(gateway).follow(request, nowNanos);
    levelAt = null;
    mark();
  }

  void filter(Downstream gateway, SliceRequest.Filter request, long nowNanos) {
    var follower = followerOf(gateway);
    if (follower.isFollowing() && request.verb() == SliceRequest.Verb.RESUME) {
      throw new WireReader.Malformed(
          "topics are resumed after their lane's position may have advanced");
    }
    tip().ifPresent(tip -> follower.restartIfLost(id, tip, marks, nowNanos));
    for (var topic : request.topics()) {
      switch (request.verb()) {
        case RESUME -> {
          if (!add(follower, topic, true)) follower.lose();
        }
        case WATCH -> {
          if (add(follower, topic, false)) answer(follower, topic, nowNanos);
          else gateway.send(new SliceReply.NoHead(topic), nowNanos);
        }
        case UNWATCH -> follower.countTopics(table.remove(topic, gateway.slot) ? -1 : 0);
      }
      count();
    }
  }

  void remove(Downstream gateway) {
    var follower = followers.remove(gateway);
    consumers[gateway.slot] = null;
    if (follower == null || follower.topics == 0) return;
    table.removeAll(gateway.slot);
    follower.countTopics(-follower.topics);
    count();
  }

  int topicsOf(Downstream gateway) {
    return followers.get(gateway) instanceof ConsumerCursor follower ? follower.topics : 0;
  }

  /** Does a bounded amount of work, and returns whether there may be more. */
  boolean turn(long nowNanos) {
    var tip = followers.isEmpty() ? null : tip().orElse(null);
    if (tip == null || tip.id().equals(levelAt)) return false;
    for (var follower : followers.values()) {
      follower.restartIfLost(id, tip, marks, nowNanos);
      if (follower.maySkip() && isBehind(follower, tip.id())) follower.moveTo(tip.id(), tip.term());
    }
    // Live gateways go first. Of the rest, the nearest is soonest done, and the furthest gathers
    // others on its way.
    boolean hasPassed = passFrom(nextNeeded(tip.id(), false), tip.id(), nowNanos);
    isOldestsTurn = !isOldestsTurn;
    hasPassed |= passFrom(nextNeeded(tip.id(), isOldestsTurn), tip.id(), nowNanos);
    boolean isLevel =
        followers.values().stream().allMatch(one -> tip.id().equals(one.positionIn(tip.id())));
    levelAt = isLevel ? tip.id() : null;
    return hasPassed && nextNeeded(tip.id(), true).isPresent();
  }

  /** Notes how fresh the replica is. Call it before a turn, and {@link #tell} after. */
  void mark() {
    if (followers.isEmpty()) return;
    // Read first, so that the tip has all that it covers.
    var asOfNanos = source.freshness().of(id.home()).asOfNanos();
    lane.tip().ifPresent(tip -> asOfNanos.ifPresent(nanos -> marks.add(tip.id(), nanos)));
  }

  void tell(long nowNanos) {
    for (var follower : followers.values()) follower.tell(id, marks, nowNanos);
  }

  /** Gateways outlive their home's machines, so one may be all that shows a rollback. */
  void dispute() {
    var tip = followers.isEmpty() ? null : tip().orElse(null);
    if (tip == null) return;
    for (var follower : followers.values()) {
      follower
          .entryThatIsLost(tip, marks)
          .ifPresent(it -> source.dispute().accept(id, new Testimony.Missed(it)));
    }
  }

  private Optional<AppliedLane.Tip> tip() {
    var tip = lane.tip();
    if (tip.isPresent() && !marks.continueAt(tip.get().id())) mark();
    return tip;
  }

  private ConsumerCursor followerOf(Downstream gateway) {
    return followers.computeIfAbsent(gateway, ConsumerCursor::new);
  }

  private void count() {
    source.watches().count(table.size() - countedTopics);
    countedTopics = table.size();
  }

  private boolean add(ConsumerCursor follower, TopicDigest topic, boolean isResumed) {
    var limit = source.watches();
    boolean hasRoom = isResumed ? limit.hasRoom(true) : limit.admits(follower.gateway.topics);
    if (!hasRoom && !table.contains(topic)) return false;
    if (table.add(topic, follower.gateway.slot)) follower.countTopics(1);
    return true;
  }

  /**
   * The topic is in the filter already, so every event after the gateway's position will be sent.
   * The head must cover all the rest. If it is from before that position, as on a replica that is
   * behind the gateway's last one, the position goes back to it.
   */
  private void answer(ConsumerCursor follower, TopicDigest topic, long nowNanos) {
    if (!follower.equals(followers.get(follower.gateway))) return;
    Runnable again = () -> inbox.add(laterNanos -> answer(follower, topic, laterNanos));
    if (!lane.fetch(topic, again)) return;
    var head = lane.head(topic).orElse(null);
    var at = head == null ? null : follower.positionIn(head.at());
    if (head == null || at == null) {
      follower.gateway.send(new SliceReply.NoHead(topic), nowNanos);
      return;
    }
    if (head.at().position() < at.position()) {
      follower.moveTo(head.at(), Testimony.UNKNOWN_TERM);
      follower.tell(id, marks, nowNanos);
      levelAt = null;
    }
    follower.gateway.send(new SliceReply.Head(topic, head.seq(), head.quietSince()), nowNanos);
  }

  private static boolean isBehind(ConsumerCursor follower, LogId tip) {
    return follower.positionIn(tip) instanceof LogId at && at.position() < tip.position();
  }

  /** The next entry of the furthest or the nearest gateway that is behind and has room. */
  private OptionalLong nextNeeded(LogId tip, boolean isOldest) {
    long needed = 0;
    for (var follower : followers.values()) {
      var at = follower.positionIn(tip);
      if (at == null || at.position() >= tip.position() || !follower.gateway.hasRoom()) continue;
      if (needed == 0 || (at.position() < needed) == isOldest) needed = at.position() + 1;
    }
    return needed == 0 ? OptionalLong.empty() : OptionalLong.of(needed);
  }

  /** False if nobody needs a pass, or it has to wait for the disk. */
  private boolean passFrom(OptionalLong position, LogId tip, long nowNanos) {
    if (position.isEmpty()) return false;
    long from = position.getAsLong();
    var entries = lane.recent(from, PASS_BYTES);
    if (!entries.isEmpty()) {
      pass(from, entries, tip, nowNanos);
    } else if (!isLoading) {
      isLoading = true;
      lane.load(
          from, LOAD_BYTES, loaded -> inbox.add(laterNanos -> take(from, loaded, laterNanos)));
    }
    return !entries.isEmpty();
  }

  private void take(long from, List<AppliedLane.Parsed> loaded, long nowNanos) {
    isLoading = false;
    levelAt = null;
    tip().ifPresent(tip -> pass(from, loaded, tip.id(), nowNanos));
  }

  private void pass(long from, List<AppliedLane.Parsed> entries, LogId tip, long nowNanos) {
    for (var follower : followers.values()) {
      var at = follower.positionIn(tip);
      if (at == null || at.position() + 1 != from) continue;
      if (entries.isEmpty()) follower.lose();
      else if (!follower.isJustBefore(entries.getFirst().entry())) follower.part();
    }
    for (var parsed : entries) {
      // What has committed but is not applied would run ahead of the heads.
      if (parsed.entry().position() > tip.position()) return;
      slice(parsed, tip, nowNanos);
    }
  }

  private void slice(AppliedLane.Parsed parsed, LogId tip, long nowNanos) {
    var logId = parsed.entry().logId();
    boolean isTaken = false;
    for (var follower : followers.values()) {
      var gateway = follower.gateway;
      boolean takes =
          follower.positionIn(tip) != null
              && follower.isJustBefore(parsed.entry())
              && gateway.hasRoom();
      consumers[gateway.slot] = takes ? gateway : null;
      if (takes) follower.moveTo(logId, parsed.entry().term());
      isTaken |= takes;
    }
    if (!isTaken) return;
    table.prefetch(parsed.groups());
    for (var group : parsed.groups()) {
      table.watchersOf(group.topic(), watchers);
      SliceReply.Slice slice = null;
      for (int i = 0; i < watchers.size(); i++) {
        if (!(consumers[watchers.getInt(i)] instanceof Downstream gateway)) continue;
        if (slice == null)
          slice = new SliceReply.Slice(group.topic(), group.firstSeq(), parsed.partOf(group));
        gateway.send(slice, nowNanos);
      }
    }
  }
}
