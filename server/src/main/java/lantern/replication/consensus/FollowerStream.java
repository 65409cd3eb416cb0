package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.log.Room;
import lantern.base.peer.Link;
import lantern.replication.consensus.RaftMessage.Ack;
import lantern.replication.consensus.RaftMessage.Append;
import lantern.replication.consensus.RaftMessage.Committed;
import lantern.replication.consensus.RaftMessage.Forward;
import org.jspecify.annotations.Nullable;

/** A leader's entries on their way to one follower, and what that follower last said. */
final class FollowerStream {
  static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(120);
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(800);

  /** A follower that takes longer than this over an entry is not one that commits can count on. */
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(2000);

  private static final int APPEND_BYTES = 512 << 10;

  /** Past this a slow follower is left behind, and is sent only signs of life. */
  static final int QUEUED_MAX_BYTES = 2 << 20;

  private final Group group;
  private final LaneLog log;
  private final ReplicaId follower;
  private final Pace pace;

  private @Nullable Link link;
  private long nextPosition;
  private long toldCommitted;
  private long sendAtNanos;

  /** After a refusal only empty appends are sent, until one fits. */
  private boolean flowing = true;

  /** It is behind and getting no further, perhaps because it holds another history. */
  private boolean isStuck;

  private Ack ack = new Ack(0, Incarnation.UNKNOWN, false, 1, 0, Room.PLENTY, false, 0);
  private long heardAtNanos;
  private long fitSinceNanos;
  private int others;
  private boolean mayStop;

  /** The leader's newest entry when the follower last synced the one awaited before it. */
  private long awaitedThrough;

  private long awaitedSinceNanos;

  /** The latest append went through a forwarder. */
  private boolean isForwarded;

  FollowerStream(Group group, ReplicaId follower, long nowNanos) {
    this.group = group;
    this.log = group.log;
    this.follower = follower;
    this.nextPosition = log.last().position() + 1;
    this.sendAtNanos = nowNanos;
    this.heardAtNanos = nowNanos;
    this.fitSinceNanos = nowNanos;
    this.awaitedThrough = log.committedThrough();
    this.awaitedSinceNanos = nowNanos;
    this.pace = new Pace(nowNanos);
  }

  void receive(Ack ack, long nowNanos) {
    if (!isFit(nowNanos) || !this.ack.willingToLead()) fitSinceNanos = nowNanos;
    if (!ack.inStep()) {
      long next = Math.clamp(ack.nextPosition(), 1, log.last().position() + 1);
      if (next != nextPosition && log.recent(next - 1).isPresent()) sendAtNanos = nowNanos;
      nextPosition = next;
    } else if (!flowing && group.weight.isHeavy(nowNanos)) {
      // What was still on its way has filled the gap.
      nextPosition =
          Math.clamp(
              ack.nextPosition(), nextPosition, Math.max(nextPosition, log.last().position() + 1));
    }
    isStuck = !ack.inStep() && !this.ack.inStep() && ack.nextPosition() == this.ack.nextPosition();
    flowing = ack.inStep();
    this.ack = ack;
    heardAtNanos = nowNanos;
    if (ack.syncedThrough() >= awaitedThrough) {
      awaitedThrough = log.last().position();
      awaitedSinceNanos = nowNanos;
    }
    pace.note(nextPosition - 1, ack.syncedThrough(), nowNanos);
  }

  /** See {@link Append}. */
  void setOthers(int others, boolean mayStop) {
    this.others = others;
    this.mayStop = mayStop;
  }

  /** What the follower last said, or nothing much if it has said nothing. */
  Ack ack() {
    return ack;
  }

  boolean isHeard(long nowNanos) {
    long patienceNanos = SILENT_NANOS + group.host.health.graceNanos(nowNanos);
    return (link == null || !link.isUp())
        ? nowNanos - heardAtNanos < patienceNanos
        : !group.host.health.isOverdue(link, heardAtNanos, patienceNanos, nowNanos);
  }

  /** It is heard, and its disk follows the log. A new leader assumes so until it can know. */
  boolean isSyncing(long nowNanos) {
    return isHeard(nowNanos)
        && nowNanos - awaitedSinceNanos < STALLED_NANOS + group.host.health.graceNanos(nowNanos);
  }

  /** It would store an event that was written now. A hung or full disk still answers. */
  boolean isStoring(long nowNanos) {
    return isFit(nowNanos) && isSyncing(nowNanos) && ack.room() != Room.FULL;
  }

  /** It answers, and takes entries, if only into memory. */
  boolean isFit(long nowNanos) {
    return ack.inStep()
        && link != null
        && link.isUp()
        && nowNanos - heardAtNanos < SILENT_NANOS / 2;
  }

  /** How long it has been both fit and willing to lead. */
  long steadyNanos(long nowNanos) {
    return isFit(nowNanos) && ack.willingToLead() ? nowNanos - fitSinceNanos : -1;
  }

  /** It has refused nothing, though it may be far too slow to count as fit. */
  boolean isFlowing() {
    return flowing && link != null && link.isUp();
  }

  /** Its process runs, whether or not appends reach it. */
  boolean isAlive(long nowNanos) {
    return group.host.health.isHeard(follower, nowNanos);
  }

  /** It has acknowledged nothing for so long that what it was sent cannot just be slow. */
  boolean isOutOfReach(long nowNanos) {
    return nowNanos - heardAtNanos > SILENT_NANOS;
  }

  /** It is slow to answer what it was sent directly, so no forwarder is to blame. */
  boolean isSlowByItself() {
    return pace.isSlow() && !isForwarded && nextPosition - 1 > ack.syncedThrough();
  }

  Pace pace() {
    return pace;
  }

  /**
   * Takes back what was left to a forwarder and is not acknowledged. The next append then fits the
   * follower's log, whether that is lost or still on its way.
   */
  void recall(long nowNanos) {
    if (!isForwarded) return;
    isForwarded = false;
    nextPosition = Math.clamp(ack.nextPosition(), 1, nextPosition);
    sendAtNanos = nowNanos;
  }

  /** Lets the next append go another way, and leaves what is on its way to arrive. */
  void release() {
    isForwarded = false;
  }

  /**
   * @param tellCommit send a new commit position now, and not with the next entry
   * @param share others that this follower may be asked to pass the append on to
   */
  void speak(
      OptionalLong asOfNanos, boolean tellCommit, List<FollowerStream> share, long nowNanos) {
    var riders = share.isEmpty() ? share : new ArrayList<FollowerStream>(share.size());
    for (var other : share) {
      if (other.needsTheSameAs(this, nowNanos)) {
        riders.add(other);
      } else {
        other.recall(nowNanos);
        other.send(asOfNanos, tellCommit, List.of(), nowNanos);
      }
    }
    send(asOfNanos, tellCommit, riders, nowNanos);
  }

  /** Only entries are acknowledged, so a notice of commit goes the way that its entry went. */
  private boolean needsTheSameAs(FollowerStream forwarder, long nowNanos) {
    return flowing
        && (isForwarded || nextPosition <= log.last().position())
        && forwarder.flowing
        && nextPosition == forwarder.nextPosition
        && (others == forwarder.others
            || (group.weight.isHeavy(nowNanos) && isAmple() && forwarder.isAmple()))
        && mayStop == forwarder.mayStop;
  }

  /** One voter more or less changes nothing for the follower. */
  private boolean isAmple() {
    return others > group.configuration().majority();
  }

  private void noteSent(Append append, long nowNanos) {
    if (flowing) nextPosition += append.entries().size();
    toldCommitted = append.committedThrough();
    sendAtNanos = nowNanos + HEARTBEAT_NANOS;
    pace.note(nextPosition - 1, ack.syncedThrough(), nowNanos);
  }

  private void send(
      OptionalLong asOfNanos, boolean tellCommit, List<FollowerStream> riders, long nowNanos) {
    boolean entriesDue = flowing && nextPosition <= log.last().position();
    boolean commitDue = flowing && tellCommit && toldCommitted < log.committedThrough();
    if (!entriesDue && !commitDue && nowNanos < sendAtNanos) return;
    link = group.host.mesh.link(follower);
    if (link == null) return;
    boolean isBackedUp = link.queuedBytes() > QUEUED_MAX_BYTES;
    if (isBackedUp && nowNanos < sendAtNanos) return;

    var inMemory = log.recent(nextPosition - 1).filter(_ -> nextPosition > 1 || mayStartAtOne());
    flowing &= inMemory.isPresent();
    var previous = inMemory.orElse(log.last());
    var entries = flowing && !isBackedUp ? entriesFrom(nextPosition) : List.<Entry>of();
    var append =
        new Append(
            group.term(),
            previous.position(),
            previous.chain(),
            entries,
            log.committedThrough(),
            asOfNanos,
            inMemory.isEmpty(),
            others,
            log.last().position(),
            mayStop);
    noteSent(append, nowNanos);
    for (var rider : riders) {
      rider.noteSent(append, nowNanos);
      rider.isForwarded = true;
    }
    var ids = riders.stream().map(rider -> rider.follower).toList();
    group.send(follower, ids.isEmpty() ? append : new Forward(ids, append), nowNanos);
    // A follower doubts a leader that has yet to commit, unless their committed entries differ.
    boolean isDoubted = asOfNanos.isEmpty() && nextPosition - 1 > log.committedThrough();
    if ((inMemory.isEmpty() || isDoubted) && isStuck && isHeard(nowNanos))
      tellCommitted(Math.min(nextPosition - 1, log.committedThrough()), nowNanos);
  }

  private boolean mayStartAtOne() {
    return log.recent(1).filter(group.lane::mayBeCopiedFrom).isPresent();
  }

  private void tellCommitted(long position, long nowNanos) {
    if (position > 0
        && log.read(position, 1) instanceof LaneLog.Read.Entries(var entries)
        && !entries.isEmpty()) {
      group.send(follower, new Committed(group.term(), entries.getFirst().logId()), nowNanos);
    }
  }

  private List<Entry> entriesFrom(long position) {
    var entries = new ArrayList<Entry>();
    for (int bytes = 0; position <= log.last().position() && bytes < APPEND_BYTES; position++) {
      var entry = log.recent(position).orElseThrow();
      entries.add(entry);
      bytes += entry.sizeBytes();
    }
    return entries;
  }
}
