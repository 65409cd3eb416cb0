package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.peer.Link;
import lantern.base.topic.Epoch;
import lantern.replication.consensus.RaftMessage.Dispute;
import lantern.replication.consensus.RaftMessage.History;
import lantern.replication.history.Lineage;
import lantern.replication.history.Lineage.Landmark;
import lantern.replication.history.Tenure;

/**
 * The neighbours whose log has parted from what has committed here, and whether this replica must
 * give way to one. A term alone settles nothing between two histories, since a folder that ran
 * apart from its region took its term from the wall clock.
 */
final class DivergentLogs {
  private static final System.Logger LOG = System.getLogger(DivergentLogs.class.getName());
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);
  private static final long LISTEN_NANOS = MILLISECONDS.toNanos(1500);
  private static final long NO_TERM = -1;

  private record Heard(Link link, History history) {}

  /** While this stays the same, what the neighbours were told is still enough to judge by. */
  private record Version(long configurationChain, long term, Epoch epoch, boolean isSuspect) {}

  private final Group group;
  private final GroupContext host;

  /** It outlasts the link, or a stray would go on as soon as it was cut off again. */
  private final Map<ReplicaId, Heard> heard = new TreeMap<>();

  private final Map<ReplicaId, Link> toldOn = new HashMap<>();
  private final Set<ReplicaId> rivals = new TreeSet<>();
  private Version version = new Version(0, 0, Epoch.NONE, false);

  /** A term of another history, which its entries gave away though its lineage did not. */
  private long rivalTerm = NO_TERM;

  private boolean isStray;
  private long toldConnections;
  private long reviewAtNanos;

  /** Set at the first tick, since neighbours cannot call a process that is still starting. */
  private OptionalLong listenUntilNanos = OptionalLong.empty();

  private boolean hasWaited;
  private boolean hasHeardAny;

  DivergentLogs(Group group, long nowNanos) {
    this.group = group;
    this.host = group.host;
    this.reviewAtNanos = nowNanos;
  }

  /** Notices a change in this replica's own history. */
  void refresh(long configurationChain) {
    var committed = committed();
    boolean isSuspect = group.log.hardState().isSuspect();
    var now = new Version(configurationChain, committed.term(), committed.epoch(), isSuspect);
    if (now.equals(version)) return;
    version = now;
    if (committed.position() == 0) rivalTerm = NO_TERM;
    retell();
    heard.keySet().forEach(this::judge);
  }

  /** Call it before any other message, so that none is ever taken on trust. */
  void introduce(ReplicaId to, long nowNanos) {
    var link = host.mesh.link(to);
    if (link == null || link.equals(toldOn.put(to, link))) return;
    link.send(own().encode(group.lane.id().number()), nowNanos);
  }

  /** A rival may have given out this replica's numbers too, so its leader hears of them. */
  void tick(long nowNanos) {
    if (listenUntilNanos.isEmpty()) listenUntilNanos = OptionalLong.of(nowNanos + LISTEN_NANOS);
    // An operator's word lapses, and the voter that it let lead must not stop then.
    hasHeardAny |= !host.neighbours.isEmpty() && host.gone.containsAll(host.neighbours);
    hasWaited |= nowNanos >= listenUntilNanos.getAsLong();
    if (nowNanos >= reviewAtNanos) {
      reviewAtNanos = nowNanos + REVIEW_NANOS;
      forgetReplacedRivals();
      heard.keySet().forEach(this::judge);
      reviewPolicy();
      for (var rival : rivals) {
        toldOn.remove(rival);
        group.send(rival, Dispute.ofEnd(group.lane), nowNanos);
      }
    }
    if (toldConnections == host.mesh.connections()) return;
    toldConnections = host.mesh.connections();
    for (var id : host.neighbours) introduce(id, nowNanos);
  }

  /** An old machine may have called before this replica knew that 0.8.0 had replaced it. */
  private void forgetReplacedRivals() {
    for (var id : List.copyOf(rivals)) {
      if (!(heard.get(id) instanceof Heard(_, var theirs)) || current(id).isPresent()) continue;
      var tenure = Tenure.UNNAMED.orElseThatOf(theirs.lineage(), group.lane.id().home());
      if (theirs.lineage().root().equals(ownLineage().root()) || !host.fence.hasEnded(tenure.id()))
        continue;
      heard.remove(id);
      rivals.remove(id);
      isStray &= !rivals.isEmpty();
    }
  }

  void hear(Link link, History history) {
    hasHeardAny = true;
    heard.put(link.peer(), new Heard(link, history));
    judge(link.peer());
    reviewPolicy();
  }

  /** Has each neighbour told this replica's history again. */
  void retell() {
    toldOn.clear();
    toldConnections = 0;
  }

  /** Every lane hears the same, but at different moments, so only the first forgets anything. */
  void reviewPolicy() {
    var inReach = heard.keySet().stream().flatMap(id -> current(id).stream()).toList();
    host.policy.hear(
        inReach,
        group.lane.id().number() == 0 && 2 * (inReach.size() + 1) > host.neighbours.size() + 1);
    host.retention.adopt(host.policy.longest());
    host.retention.alsoHoldFor(host.policy.neighboursRegions());
  }

  /**
   * Whether a neighbour's snapshot may replace the log. Nothing in it follows this replica's last
   * commit, so it must at least account for that commit's epoch. It comes by another connection,
   * and may overtake its sender's introduction.
   */
  boolean mayInstall(ReplicaId from, Entry first, Entry configurationEntry) {
    var theirs = Configuration.decode(configurationEntry).lineage().with(first);
    var own = committed();
    if (own.position() == 0) return !ownCommitted().partsFrom(theirs);
    if (!ownCommitted().partsFrom(theirs) && !theirs.hasOtherEpochAt(own)) return !hasNow(from);
    noteRivalTerm(current(from).map(it -> it.lineage().end().term()).orElse(group.term()));
    return false;
  }

  /** The log of this term's leader lacks an entry that has committed here. */
  void noteRivalTerm(long term) {
    rivalTerm = term;
    heard.keySet().forEach(this::judge);
  }

  boolean isRivalTerm(long term) {
    return term == rivalTerm;
  }

  boolean has(ReplicaId id) {
    return !rivals.isEmpty() && rivals.contains(id) && current(id).isPresent();
  }

  /** Also between two control links. A copy comes by another, and may overtake the introduction. */
  boolean wasLastHeardAsOne(ReplicaId id) {
    return rivals.contains(id);
  }

  /** As {@link #has}, but against the very latest commit. */
  boolean hasNow(ReplicaId id) {
    judge(id);
    return has(id);
  }

  /** Whether a neighbour's log has had a recovery in which this replica had no part. */
  boolean hasBranchedAway(ReplicaId id) {
    return current(id).filter(it -> it.branchTerm() > group.term()).isPresent()
        || hasContestedRecovery(id)
        || isOfAnotherFormation(id);
  }

  /**
   * Whether a neighbour's log has had a later recovery than this one, which some other log rules
   * out. A vote for that other log raises this replica's term past both, so the term proves
   * nothing.
   */
  private boolean hasContestedRecovery(ReplicaId id) {
    var theirs = current(id).orElse(null);
    if (theirs == null || theirs.branchTerm() <= group.log.last().term()) return false;
    if (group.role() instanceof Follower follower && follower.follows(id)) return false;
    return heard.keySet().stream()
        .flatMap(other -> current(other).stream())
        .anyMatch(other -> other.lineage().partsFrom(theirs.lineage()));
  }

  /**
   * Whether this lane is empty, and a neighbour's comes from another formation than this replica's
   * other lanes do. A log that most voters hold is the region's, whatever its root.
   */
  boolean isOfAnotherFormation(ReplicaId id) {
    if (group.log.last().position() > 0) return false;
    var theirs = rootOf(id);
    var own = host.formation.roots();
    return theirs.filter(root -> !own.isEmpty() && !own.contains(root)).isPresent()
        && !group.configuration().holdsForMajority(voter -> rootOf(voter).equals(theirs));
  }

  /** This log's root, if a neighbour's has another. */
  Optional<Lineage> rootUnlike(ReplicaId id) {
    var own = ownLineage().root();
    return rootOf(id).filter(theirs -> !theirs.equals(own)).map(_ -> own);
  }

  /** Whether this log is a copy, and every neighbour has said that it has no entry of the lane. */
  boolean isLoneCopy() {
    return version.isSuspect && !hasAnyLog() && host.neighbours.stream().allMatch(this::hasHeard);
  }

  /** Whether a neighbour is in reach, and has said what it holds. */
  boolean hasHeard(ReplicaId id) {
    return current(id).isPresent();
  }

  /** Whether a neighbour in reach has entries of this lane. */
  boolean hasAnyLog() {
    return host.neighbours.stream().anyMatch(id -> rootOf(id).isPresent());
  }

  /** The epochs in which the neighbours in reach hold this lane. */
  Stream<Epoch> epochs() {
    return host.neighbours.stream()
        .flatMap(id -> current(id).stream())
        .map(it -> it.lineage().end())
        .filter(end -> end.position() > 0)
        .map(Landmark::epoch)
        .distinct();
  }

  /** Empty for a neighbour that is out of reach, or has no entry. */
  private Optional<Lineage> rootOf(ReplicaId id) {
    return current(id)
        .map(History::lineage)
        .filter(it -> !it.equals(Lineage.NONE))
        .map(Lineage::root);
  }

  /** How many replicas in reach, this one included, hold the log of its latest recovery. */
  int holders() {
    long term = group.configuration().branchTerm();
    var sharing =
        host.neighbours.stream()
            .filter(
                id -> !has(id) && current(id).filter(it -> it.branchTerm() == term).isPresent());
    return 1 + (term == 0 ? 0 : (int) sharing.count());
  }

  /** Whether a neighbour says that its log is a copy, empty or cut short. */
  boolean isSuspect(ReplicaId id) {
    return current(id).filter(History::isSuspect).isPresent();
  }

  /**
   * A sound disk never gives its history up: most of its voters may be on a drill's folders, which
   * looks just like a restore that it has missed. A copy gives way to a later history, or once most
   * of its voters have left its own, but not to strangers.
   *
   * @param isLater the rival leads, or its log has the later term
   */
  boolean givesWayTo(ReplicaId rival, boolean isLater) {
    var own = group.configuration();
    var theirVoters = current(rival).map(History::voters).orElse(own.ids());
    if (!own.holdsForMajority(theirVoters::contains)) return false;
    return version.isSuspect && (isLater || own.holdsForMajority(this::hasLeft));
  }

  /**
   * Whether this replica must not lead. Two histories with the same voters cannot both commit. With
   * different voters they can, so one goes on only if it is plainly the region's.
   */
  boolean isStray() {
    return isStray || !host.goneOnWithout.isEmpty() || isBarred();
  }

  private boolean isBarred() {
    return host.fence.isFenced();
  }

  /**
   * Voters that are not most of the config file may be a stray's, so they first hear the rest. A
   * sole voter that has rebooted may be an image from before its region grew, config file and all,
   * so it first gives that region's {@link RollCall} the time to reach it.
   */
  boolean allowsStanding() {
    int voters = group.configuration().voters().size();
    boolean mayBeOldImage = voters == 1 && group.log.last().position() > 0 && !group.isConfirmed();
    boolean hasHeardEnough =
        heard.size() == host.neighbours.size() || 2 * voters > host.neighbours.size() + 1;
    if (awaitsANeighbour()) return false;
    return !isStray() && (hasWaited || (hasHeardEnough && !mayBeOldImage));
  }

  /** A sole voter may have been formed alone by mistake, beside the region that its file lists. */
  boolean awaitsANeighbour() {
    return group.configuration().voters().size() == 1
        && !hasHeardAny
        && !host.gone.containsAll(host.neighbours);
  }

  boolean hasWaitedForRollCall() {
    return hasWaited;
  }

  /** Whether clients are better off at a neighbour, since this history may be the wrong one. */
  boolean isInDoubt() {
    if (rivals.isEmpty()) return isStray();
    long left = rivals.stream().filter(this::hasLeft).count();
    return isStray() || left > host.neighbours.stream().filter(this::isOnThisSide).count();
  }

  /** What is wrong and what to do, if any rival is in the way. */
  Optional<String> trouble() {
    if (isBarred()) return host.fence.trouble();
    String cure = "move its data folder aside, and start it on an empty one";
    if (!host.goneOnWithout.isEmpty()) {
      return Optional.of(
          "it runs apart from its region: %s work without it, and its config file lacks them. Stop this replica, give it their file, %s"
              .formatted(host.goneOnWithout, cure));
    }
    var others =
        host.neighbours.stream()
            .filter(id -> (isStray && rivals.contains(id)) || has(id) || isOfAnotherFormation(id))
            .toList();
    if (others.isEmpty()) return Optional.empty();
    if (others.stream().filter(this::hasLeft).count() * 2 > host.neighbours.size() + 1) {
      return Optional.of(
          "its folder is a stray: it holds another history than %s. If theirs is the right one, stop this replica, %s. If they are on the wrong folders, as from a drill, start them on their own"
              .formatted(others, cure));
    }
    return Optional.of(
        "its history differs from that of %s, and nothing proves which is right, so both are kept. Choose the one that clients have used. Stop every replica that holds the other, and for each, %s"
            .formatted(others, cure));
  }

  private boolean hasLeft(ReplicaId id) {
    return has(id) && !isSuspect(id);
  }

  private boolean isOnThisSide(ReplicaId id) {
    return host.reaches(id) && !has(id);
  }

  /** Empty for a neighbour that is out of reach, or has yet to say. */
  private Optional<History> current(ReplicaId id) {
    return Optional.ofNullable(heard.get(id))
        .filter(it -> it.link.equals(host.mesh.link(id)))
        .map(Heard::history);
  }

  private History own() {
    var configuration = group.configuration();
    boolean isSuspect = group.log.hardState().isSuspect();
    return new History(
        ownLineage(),
        configuration.ids(),
        isSuspect,
        configuration.branchTerm(),
        Optional.of(host.policy.toTell()));
  }

  Lineage ownLineage() {
    return group.configuration().lineage().with(group.lane.committed());
  }

  /** Every replica voted for the first entry while it was empty, so that one counts too. */
  private Lineage ownCommitted() {
    return ownLineage().through(Math.max(1, group.log.committedThrough()));
  }

  private Landmark committed() {
    return Landmark.of(group.lane.committed());
  }

  private void judge(ReplicaId id) {
    if (!(heard.get(id) instanceof Heard(_, var theirs))) return;
    boolean isRival =
        isRivalTerm(theirs.lineage().end().term()) || ownCommitted().partsFrom(theirs.lineage());
    if (!isRival) {
      rivals.remove(id);
    } else if (rivals.add(id)) {
      LOG.log(
          System.Logger.Level.WARNING, "lane {0}: {1} holds another history", group.lane.id(), id);
    }
    isStray = !rivals.isEmpty() && (mayBeOutvoted() || isCopyThatMostHaveLeft());
  }

  /** It gives way to them. They would also elect it, if they have yet to hear of any commit. */
  private boolean isCopyThatMostHaveLeft() {
    return version.isSuspect && group.configuration().holdsForMajority(this::hasLeft);
  }

  private boolean mayBeOutvoted() {
    var voters = group.configuration().ids();
    long loyal = voters.stream().filter(id -> !rivals.contains(id)).count();
    return loyal * 2 <= host.neighbours.size() + 1
        && heard.entrySet().stream()
            .filter(it -> rivals.contains(it.getKey()))
            .anyMatch(it -> mayOutvote(it.getValue().history, voters));
  }

  private static boolean mayOutvote(History rival, List<ReplicaId> voters) {
    int lead = rival.voters().size() - voters.size();
    return lead > 0 || (lead == 0 && !rival.isSuspect() && !rival.voters().equals(voters));
  }
}
