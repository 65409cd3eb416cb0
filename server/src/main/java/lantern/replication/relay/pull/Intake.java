package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.log.RegionRoom;
import lantern.replication.relay.copy.Copier;
import lantern.replication.relay.duty.Candidacy;
import lantern.replication.relay.duty.Duty;
import lantern.replication.relay.duty.Duty.Role;
import lantern.replication.relay.duty.Takeover;
import lantern.replication.relay.message.Bequest;
import lantern.replication.relay.message.Bulletin;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.RelayMessage.Held;
import lantern.replication.relay.message.WanMessage.Downstream;
import lantern.replication.relay.message.WanMessage.Piece;
import lantern.replication.relay.state.Bulletins;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.PullWindow;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.RelayCounters;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * How another home's lane gets to this replica: across a link if it is the puller, and otherwise
 * from a neighbour. The pieces that have arrived belong to the lane, and outlive the duty.
 */
public final class Intake {
  /** Why a replica does not ask another region for the lane. The first that applies is named. */
  private enum Obstacle {
    NO_DUTY,
    /** Another side of a split region is the one to feed, or was until a moment ago. */
    OUTRANKED,
    /** A neighbour has the duty too, as when a split has healed, or may be taking it just now. */
    RIVAL,
    /** A neighbour has stored entries that this replica lacks. */
    NEIGHBOUR_AHEAD,
    /** A neighbour has received pieces that this replica lacks. */
    NEIGHBOUR_HOLDS_PIECES,
    /** The lane is empty here, and a silent member of its column may be back with all of it. */
    COLUMN_MAY_RETURN,
    /** Neighbours are falling silent, and this replica may be on the smaller side. */
    MAYBE_SPLIT,
    NONE
  }

  /** When a split heals, the side that was not fed has met the other's puller by this time. */
  private static final long REUNION_NANOS = SECONDS.toNanos(3);

  /** Longer than a restart, which costs far less than a whole window across a link. */
  private static final long COLUMN_PATIENCE_NANOS = SECONDS.toNanos(30);

  private final RelayContext context;
  private final LocalLane localLane;
  private final Copier copier;
  private final Candidacy candidacy;
  private final Duty duty;
  private final Bulletins bulletins;
  private final RelayCounters tally;
  private final Admissions admissions;
  private final Reassembly reassembly;
  private final Handoff handoff;
  private final Inheritance inheritance;
  private final Takeover takeover;

  /** Only while this replica has the duty, or stands by for it. */
  private @Nullable Puller puller;

  private long reunitedAtNanos;
  private boolean isWithinReach;
  private boolean isHiddenFromAColumn;

  public Intake(
      RelayContext context,
      LocalLane localLane,
      Copier copier,
      Candidacy candidacy,
      Duty duty,
      Bulletins bulletins,
      RelayCounters tally,
      long nowNanos) {
    this.context = context;
    this.localLane = localLane;
    this.copier = copier;
    this.candidacy = candidacy;
    this.duty = duty;
    this.bulletins = bulletins;
    this.tally = tally;
    this.admissions = new Admissions(context, localLane, tally, nowNanos);
    this.reassembly =
        new Reassembly(
            localLane, tally, admissions, new PullWindow(context, localLane), context.pace());
    this.handoff = new Handoff(context, reassembly);
    this.inheritance = new Inheritance(context);
    this.takeover = new Takeover(context.neighbourhood());
    this.reunitedAtNanos = nowNanos;
  }

  public @Nullable Puller puller() {
    return puller;
  }

  public Reassembly reassembly() {
    return reassembly;
  }

  public Admissions admissions() {
    return admissions;
  }

  public void setWithinReach(boolean isWithinReach) {
    this.isWithinReach = isWithinReach;
  }

  public void setHiddenFromAColumn(boolean isHidden) {
    isHiddenFromAColumn = isHidden;
  }

  /** Whether another region still owes this replica anything. */
  public boolean isPulling() {
    return puller != null && puller.isPulling();
  }

  /** See {@link lantern.replication.relay.message.LaneStatus#piecesWith}. */
  public @Nullable ReplicaId piecesWith() {
    return inheritance.isOpen() ? context.self() : handoff.piecesWith();
  }

  public @Nullable Bequest bequest() {
    return inheritance.bequest();
  }

  /** It pulls by its own right, having collected all that its neighbours had. */
  private boolean isEstablished() {
    return isPulling() && !inheritance.isOpen();
  }

  /** A piece is kept even if it comes after its sender was given up, or the duty has moved. */
  public void receive(WanLink link, Downstream message, boolean late, long nowNanos) {
    if (message instanceof Piece piece) {
      context.routing().received(link, piece.length());
      if (reassembly.add(piece)) handoff.forward(reassembly.asHeld(piece), nowNanos);
    }
    if (puller != null) puller.receive(link, message, late, nowNanos);
  }

  public void inherit(Held held, long nowNanos) {
    if (reassembly.inherit(held)) handoff.forward(held, nowNanos);
  }

  /** Acts on what has arrived, and returns the latest time for the next turn. */
  public long turn(long nowNanos) {
    long nextNanos = copier.turn(nowNanos);
    if (puller != null)
      return Math.min(nextNanos, puller.turn(duty.claim() == Claim.PULLER, nowNanos));
    if (!reassembly.followLane()) reassembly.clear();
    return nextNanos;
  }

  /** A puller collects what its neighbours have, stored or not, before it asks across a link. */
  public void tick(Peers peers, int ownTurn, long nowNanos) {
    copier.compareEpochs(peers, context.neighbourhood().isSettled());
    boolean hasRival = peers.puller() != null || peers.bridge() != null;
    inheritance.review(duty.role(), puller, peers, nowNanos);
    reassembly.setInheriting(inheritance.isOpen());
    boolean isInCharge = duty.claim() == Claim.PULLER && (isEstablished() || !hasRival);
    var neighbour =
        isInCharge ? copier.aheadInEpoch(peers) : copier.upstream(peers, ownTurn, nowNanos);
    if (duty.claim() != Claim.PULLER) reassembly.leave();
    takeover.review(duty.claim() == Claim.PULLER, inheritance.isOpen(), peers, nowNanos);
    handoff.expect(isInCharge && takeover.isSure(), peers, nowNanos);
    noteSides(peers, nowNanos);
    if (duty.role() == Role.FOLLOWER) {
      closePuller(nowNanos);
    } else {
      if (puller == null) {
        puller = new Puller(context, localLane, reassembly, bulletins, tally, nowNanos);
      }
      boolean mayPull = obstacle(isInCharge, neighbour, nowNanos) == Obstacle.NONE;
      if (mayPull) inheritance.settle();
      puller.tick(mayPull, mayKeepInheritance(hasRival, nowNanos), nowNanos);
      if (hasRival && duty.role() == Role.RESIGNING) puller.withdrawOverdueRequests(nowNanos);
    }
    reassembly
        .window()
        .fit(puller == null ? 0 : puller.bytesPerRoundTrip(), reassembly.heldBytes());
    copier.follow(isEstablished() ? null : neighbour, nowNanos);
    handoff.give(duty.claim(), peers, nowNanos);
    admissions.tick(peers, duty.claim() == Claim.PULLER, nowNanos);
  }

  public void stop(long nowNanos) {
    closePuller(nowNanos);
    reassembly.window().repay();
    admissions.forget();
    copier.stop(nowNanos);
  }

  private void closePuller(long nowNanos) {
    if (puller != null) puller.detach(nowNanos);
    puller = null;
    inheritance.settle();
  }

  private boolean mayKeepInheritance(boolean hasRival, long nowNanos) {
    return inheritance.isOpen()
        && (duty.role() == Role.READY || (duty.role() == Role.PULLER && !hasRival))
        && !bulletins.isOutranked(context.self(), nowNanos)
        && !context.neighbourhood().health().mayBeSplit();
  }

  private Obstacle obstacle(boolean isInCharge, @Nullable Peer ahead, long nowNanos) {
    var neighbourhood = context.neighbourhood();
    if (duty.role() != Role.PULLER) return Obstacle.NO_DUTY;
    if (bulletins.isOutranked(context.self(), nowNanos)
        || (neighbourhood.side().isMajority() && nowNanos < reunitedAtNanos)) {
      return Obstacle.OUTRANKED;
    }
    if (!isInCharge || !takeover.isSure()) return Obstacle.RIVAL;
    if (!isEstablished() && neighbourhood.mayStillBePulled(localLane.id())) return Obstacle.RIVAL;
    if (ahead != null) return Obstacle.NEIGHBOUR_AHEAD;
    if (!isEstablished() && handoff.isAwaited(nowNanos)) return Obstacle.NEIGHBOUR_HOLDS_PIECES;
    if (localLane.position() == 0 && mayColumnReturn(nowNanos)) return Obstacle.COLUMN_MAY_RETURN;
    return neighbourhood.health().mayBeSplit() ? Obstacle.MAYBE_SPLIT : Obstacle.NONE;
  }

  /** A silent replica cannot say what it keeps. A wrong guess costs a wait, or a second copy. */
  private boolean mayColumnReturn(long nowNanos) {
    var topology = context.topology();
    if (topology.columns(context.region()).size() == 1) return false;
    int columnIndex = topology.columnIndex(context.region(), localLane.id());
    return topology.neighbours(context.self()).stream()
        .filter(id -> topology.presumedColumn(id).keeps(columnIndex))
        .anyMatch(
            id -> context.neighbourhood().isBrieflySilent(id, COLUMN_PATIENCE_NANOS, nowNanos));
  }

  /** A puller publishes its side of the region, and so learns whether another side outranks it. */
  private void noteSides(Peers peers, long nowNanos) {
    if (duty.role() != Role.PULLER) {
      // So does a newcomer, before it takes its silent neighbours for dead.
      if (duty.isHoldingBack() && context.neighbourhood().shouldAskForRivals(nowNanos))
        bulletins.add(ownBulletin(peers, nowNanos));
      reunitedAtNanos = nowNanos;
      return;
    }
    bulletins.add(ownBulletin(peers, nowNanos));
    if (bulletins.isOutranked(context.self(), nowNanos)) reunitedAtNanos = nowNanos + REUNION_NANOS;
    else if (nowNanos < reunitedAtNanos && hasMetOtherSide(peers)) reunitedAtNanos = nowNanos;
  }

  /** The other puller may be resigning to this one, which must then be ready to pull. */
  private boolean hasMetOtherSide(Peers peers) {
    return peers.puller() != null || context.neighbourhood().silent().isEmpty();
  }

  /**
   * What the region's gateways cannot take yet must not start to expire. Nor must what the smaller
   * side of a split has, if the larger may have no puller to say so, or what a stray has.
   */
  private LogId shownMark() {
    var shown = localLane.shownMark();
    if (context.home().runsApart()
        || (isHiddenFromAColumn && !context.neighbourhood().side().isMajority())) {
      // With any position but 0, its epoch still counts as evidence of a rollback.
      shown = new LogId(shown.epoch(), Math.min(shown.position(), 1), Entry.NONE.chain());
    }
    return isWithinReach ? shown : new LogId(shown.epoch(), 0, Entry.NONE.chain());
  }

  /** A puller is the fittest of the lane's keepers, so if it cannot store the lane, none can. */
  private Bulletin ownBulletin(Peers peers, long nowNanos) {
    var neighbourhood = context.neighbourhood();
    var disputer = peers.best(peer -> peer.status().disputed());
    var own = localLane.isDisputed() ? localLane.mark() : shownMark();
    return new Bulletin(
        context.region(),
        context.self(),
        neighbourhood.side(),
        disputer == null ? own : disputer.status().mark(),
        disputer != null || localLane.isDisputed(),
        new RegionRoom(neighbourhood.areMostDisksShort(), candidacy.cannotStore(nowNanos)),
        nowNanos,
        neighbourhood.majorityUnheardNanos(nowNanos));
  }
}
