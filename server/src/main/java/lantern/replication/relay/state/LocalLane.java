package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog.Read;
import lantern.base.log.LogId;
import lantern.replication.relay.message.LagHistory;

/** This replica's copy of a lane, and how fresh it is. Inlets fill it and outlets read it. */
public final class LocalLane {
  /** Whether this copy goes on from another replica's mark. */
  public enum Continuation {
    YES,
    /** It is empty, is not that far, is being read, or differs with no proof of being the newer. */
    NOT_KNOWN,
    /**
     * The entries after the mark are gone or begin in a dead epoch, so the other needs the heads.
     */
    TRIMMED,
    /** The home has lost the history that the mark belongs to. */
    REPLACED
  }

  /** Less lag than this may be a burst, or one lost piece. */
  public static final long BACKLOG_NANOS = MILLISECONDS.toNanos(3000);

  private static final long LEADERLESS_NANOS = MILLISECONDS.toNanos(1500);

  private final Lane lane;
  private final Region region;
  private final int weight;
  private final LagHistory timeline = new LagHistory();
  private final UnappliedEntries unapplied;
  private long fedAtNanos;
  private boolean disputed;
  private boolean isAwaited;
  private long subscriptions;
  private LogId installed = Entry.NONE.logId();

  /**
   * @param homeLanes how many lanes its home has
   */
  public LocalLane(Lane lane, Region region, int homeLanes, long nowNanos) {
    this.lane = lane;
    this.region = region;
    this.weight = Topology.LANES_PER_HOME / homeLanes;
    this.unapplied = new UnappliedEntries(lane, weight);
    this.fedAtNanos = nowNanos - HOURS.toNanos(1);
  }

  public Lane lane() {
    return lane;
  }

  /** How many eighths of its home it carries. Limits on bytes under way grow with this. */
  public int weight() {
    return weight;
  }

  public LaneId id() {
    return lane.id();
  }

  public boolean isHome() {
    return region.equals(id().home());
  }

  /** This replica's. */
  public Region region() {
    return region;
  }

  public LagHistory timeline() {
    return timeline;
  }

  public long position() {
    return lane.log().committedThrough();
  }

  /**
   * Where this copy ends. A snapshot may begin in a dead epoch, which other regions still hold a
   * lost branch of. So until the copy is finished, it bears the epoch that the snapshot ends in.
   */
  public LogId mark() {
    var own = lane.committed().logId();
    if (isHome() || lane.index().wholeAtPosition() <= own.position()) return own;
    var end = lane.index().loadedMark();
    return end.position() > own.position()
        ? new LogId(end.epoch(), own.position(), own.chain())
        : own;
  }

  /** How far subscribers can see, from when retention counts. The chain may be left out. */
  public LogId shownMark() {
    // A copy that is being refilled shows nothing until it is whole.
    long applied = lane.index().isWhole() ? lane.index().appliedThrough() : 0;
    return applied >= position()
        ? lane.committed().logId()
        : new LogId(lane.committed().epoch(), applied, Entry.NONE.chain());
  }

  /** Stores the next entry, which has committed elsewhere. */
  public void adopt(Entry entry) {
    lane.adopt(entry);
    // A voter's log is needed for commits, however far behind its index is.
    if (!isHome()) unapplied.add(entry);
  }

  /**
   * Whether the index has so much left to apply that storing more would only slow it down. One slow
   * index must not hold back the neighbours that could take more.
   */
  public boolean waitsForIndex() {
    return unapplied.areTooMany() && !isAwaited;
  }

  /** Says whether most of the neighbours that copy the lane from here have stored nearly all. */
  public void setAwaited(boolean isAwaited) {
    this.isAwaited = isAwaited;
  }

  /** Whether another copy goes further. It may yet be of another history; its sender checks. */
  public boolean isBehind(LogId other) {
    return other.position() > position();
  }

  /**
   * Epochs have no order, so a differing history is replaced only on proof that this one is newer.
   * The other's mark was committed before it asked. If this copy holds all that the home had after
   * that, and lacks the mark, the home has lost it.
   */
  public Continuation continues(LogId other, long askedAtNanos) {
    var own = mark();
    if (other.equals(own)) return own.position() > 0 ? Continuation.YES : Continuation.NOT_KNOWN;
    boolean provenNewer = isNewerThan(askedAtNanos);
    var differs = provenNewer ? Continuation.REPLACED : Continuation.NOT_KNOWN;
    if (other.position() >= own.position()) return differs;
    // The next entry names the chain, but only the mark's own shows whether its epoch is right.
    boolean checksEpoch =
        !other.epoch().equals(own.epoch()) && other.position() >= lane.log().firstPosition();
    return switch (lane.log().read(other.position() + (checksEpoch ? 0 : 1), 1)) {
      case Read.Pending _ -> Continuation.NOT_KNOWN;
      case Read.Trimmed _ ->
          other.position() == 0 || other.epoch().equals(own.epoch()) || provenNewer
              ? Continuation.TRIMMED
              : Continuation.NOT_KNOWN;
      case Read.Entries(var entries) -> {
        var entry = entries.getFirst();
        boolean fits =
            checksEpoch ? entry.logId().equals(other) : entry.previousChain() == other.chain();
        if (!fits) yield differs;
        yield other.position() > 0 || lane.mayBeCopiedFrom(entry)
            ? Continuation.YES
            : Continuation.TRIMMED;
      }
    };
  }

  /** The mark under this copy's epoch, if it is of an earlier one that this copy goes on from. */
  public LogId inPresentEpoch(LogId other, long toldAtNanos) {
    var epoch = mark().epoch();
    boolean isEarlier =
        other.position() > 0
            && !other.epoch().equals(epoch)
            && continues(other, toldAtNanos) == Continuation.YES;
    return isEarlier ? new LogId(epoch, other.position(), other.chain()) : other;
  }

  /** Whether this copy is known to hold all that the home had at some time after this one. */
  private boolean isNewerThan(long nanos) {
    var newest = timeline.newest();
    return newest != null && newest.asOfNanos() > nanos;
  }

  /** In the home it is consensus that vouches for a lane. */
  public void followConsensus() {
    var asOf = lane.asOfNanos();
    var newest = timeline.newest();
    if (newest != null && (asOf.isEmpty() || newest.position() > position())) timeline.clear();
    if (asOf.isEmpty()) return;
    timeline.add(new LagHistory.Point(lane.asOfPosition(), asOf.getAsLong()));
    lane.workingAtNanos().ifPresent(this::fedAt);
  }

  public void vouch(LagHistory.Point point) {
    if (point.position() > position()) return;
    lane.vouch(point.position(), point.asOfNanos());
    if (!isHome()) timeline.add(point);
  }

  /** Notes that a way from a working home was open at this time, however long its queues. */
  public void fedAt(long nanos) {
    fedAtNanos = Math.max(fedAtNanos, nanos);
  }

  /** How far behind its home this copy may be. It is zero until something has vouched for it. */
  public long lagNanos(long nowNanos) {
    return nowNanos - lane.asOfNanos().orElse(nowNanos);
  }

  public boolean hasBacklog(long nowNanos) {
    return lagNanos(nowNanos) > BACKLOG_NANOS;
  }

  public long unfedNanos(long nowNanos) {
    return Math.max(0, nowNanos - fedAtNanos);
  }

  /** Whether a copy that has gone this long without a sign of its home counts as fed. */
  public static boolean isFed(long unfedNanos) {
    return unfedNanos < LEADERLESS_NANOS;
  }

  public boolean isDisputed() {
    return disputed;
  }

  /** Takes word that the home lacks this copy's mark, though it is still in the mark's epoch. */
  public void dispute() {
    if (mark().equals(lane.committed().logId())) disputed = true;
    else lane.yieldToOtherHistory(); // A crash has left a snapshot's heads beside the old log.
  }

  public void setDisputed(boolean disputed) {
    this.disputed = disputed;
  }

  public void noteInstalled() {
    timeline.clear();
    installed = lane.committed().logId();
  }

  /** It has taken entries since its last snapshot, so another would free their room. */
  public boolean hasGrownSinceSnapshot() {
    return !lane.committed().logId().equals(installed);
  }

  public long nextSubscriptionId() {
    return ++subscriptions;
  }

  /** How much older than the newest entry here it is, by the lane's clock. */
  public long ageNanos(Entry entry) {
    return MILLISECONDS.toNanos(lane.committed().clockMillis() - entry.clockMillis());
  }
}
