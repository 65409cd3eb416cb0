package lantern.replication.consensus;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import lantern.replication.history.Lineage;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an empty lane may start a history. Empty folders look the same in a new region, in
 * one that has lost every disk, and on a machine with the wrong config file, so only an operator
 * can start the first lane. Its leader draws the {@linkplain Lineage#root root}. Every other lane
 * starts beside one that works, and takes its root and its voters, so no region is made of two
 * formations.
 */
final class Formation {
  private static final System.Logger LOG = System.getLogger(Formation.class.getName());
  private static final String COMMAND = "`lantern form --config FILE`";

  private record Order(
      List<ReplicaId> replicas, boolean acceptsLoss, boolean isUnconfirmed, long untilNanos) {}

  private final GroupContext host;
  private final List<Group> groups = new ArrayList<>();

  /** The replicas that the config file listed when the order was waived, or else none. */
  private List<ReplicaId> waivedFor = List.of();

  /** Of the last lane here that gave way to another formation. */
  private @Nullable Lineage lostRoot;

  private @Nullable Order order;
  private boolean isOrderCleared;
  private boolean hasAskedForOrder;

  Formation(GroupContext host) {
    this.host = host;
  }

  /** Takes the home lanes, in their order. */
  void add(Group group) {
    groups.add(group);
  }

  /** From now on the region forms whenever all its replicas are up and empty. */
  void waiveOrder() {
    waivedFor = listed();
  }

  boolean needsNoOrder() {
    return !waivedFor.isEmpty();
  }

  /** A later file that lacks most of those replicas may only have been cut short. */
  private boolean isWaived() {
    return 2 * waivedFor.stream().filter(listed()::contains).count() > waivedFor.size();
  }

  /**
   * Gives the reason if the order is refused. It does nothing where a replica has a log.
   *
   * @param replicas the region's, by the operator's config file
   * @param isUnconfirmed the home may begin with no word from another region, and with no fence
   */
  Optional<String> order(
      List<ReplicaId> replicas, boolean acceptsLoss, boolean isUnconfirmed, long untilNanos) {
    var home = first().lane.id().home();
    if (!areTheListed(replicas)) {
      return Optional.of(
          "%s was started with another config file, which lists %s in %s"
              .formatted(host.self, listed(), home));
    }
    if (!host.goneOnWithout.isEmpty()) {
      return first().rivals.trouble().map(why -> host.self + ": " + why);
    }
    order = new Order(replicas, acceptsLoss, isUnconfirmed, untilNanos);
    if (isUnconfirmed) host.fence.waiveConfirmation(untilNanos);
    if (!areAllEmpty() || !isRefused(order)) return Optional.empty();
    if (acceptsLoss) {
      return Optional.of(host.topology.lives().askToRaise(home, host.fence.usedLife()));
    }
    return Optional.of(
        "%s has formed before, and another region still holds its events. Start its replicas on their own folders. If those are lost, add --accept-loss: its topics then start again, and every viewer reloads"
            .formatted(home));
  }

  /** An order is for the replicas that it names, so it lapses when the config file lists others. */
  void relist() {
    if (order == null || areTheListed(order.replicas)) return;
    order = null;
    isOrderCleared = false;
  }

  private boolean areTheListed(List<ReplicaId> replicas) {
    return Set.copyOf(replicas).equals(Set.copyOf(listed()));
  }

  private List<ReplicaId> listed() {
    return host.topology.replicas(first().lane.id().home());
  }

  void tick(long nowNanos) {
    giveUpLeftovers(nowNanos);
    if (order != null && (nowNanos >= order.untilNanos || isAnyLogInReach())) order = null;
    // A machine that runs apart first gives its region's roll call the time to reach it.
    boolean isUnformed = first().rivals.hasWaitedForRollCall() && areAllEmpty();
    isOrderCleared =
        isUnformed
            && order != null
            && (order.acceptsLoss ? host.fence.hasAsked() : host.witnesses.ask(nowNanos))
            && !isRefused(order);
    if (isUnformed && !hasAskedForOrder && !isOrdered() && host.goneOnWithout.isEmpty()) {
      hasAskedForOrder = true;
      LOG.log(System.Logger.Level.WARNING, askForOrder());
    }
  }

  /** A loss is accepted only in a new life, which fences the old machines, if anything can. */
  private boolean isRefused(Order order) {
    if (!order.acceptsLoss) return isHeldElsewhere();
    return !order.isUnconfirmed
        && host.topology.regions().size() > 1
        && host.fence.usedLife() >= host.fence.shown().number();
  }

  /** Whether a lane that is empty here may stand for election, and so write a first entry. */
  boolean mayStart(Group group) {
    if (working().isPresent()) return true;
    return group.equals(first()) && (isWaived() || isOrderCleared) && !isAnyLogInReach();
  }

  /** The voters, the root and the tenure that a new lane starts with. */
  Configuration seedOfNewLane() {
    return working()
        .map(Formation::seedBeside)
        .orElseGet(() -> Configuration.seed(listed(), Lineage.rootedAt(host.drawName())));
  }

  private static Configuration seedBeside(Group working) {
    var committed = Configuration.committedIn(working.lane);
    return Configuration.seed(committed.ids(), rootOf(working)).with(committed.tenure());
  }

  /** Those of the lanes that have entries here. */
  Set<Lineage> roots() {
    return groups.stream().filter(Formation::hasLog).map(Formation::rootOf).collect(toSet());
  }

  /**
   * One lane of a copied folder has given way to another formation. Its other lanes go too, where
   * that formation has yet to start them: they would meet no leader, and keep any from being
   * elected.
   */
  void giveUp(Lineage root, long nowNanos) {
    lostRoot = root;
    giveUpLoneCopies(root::equals, nowNanos);
  }

  /**
   * The same later, since a neighbour may have been out of reach at that moment. A root that merely
   * differs is not lost: the lanes of one home can have several.
   */
  private void giveUpLeftovers(long nowNanos) {
    if (!(lostRoot instanceof Lineage lost)) return;
    if (host.neighbours.isEmpty() || groups.stream().noneMatch(it -> it.rivals.isLoneCopy()))
      return;
    working()
        .map(Formation::rootOf)
        .filter(root -> !root.equals(Lineage.NONE) && !root.equals(lost))
        .ifPresent(_ -> giveUpLoneCopies(lost::equals, nowNanos));
  }

  private void giveUpLoneCopies(Predicate<Lineage> isLost, long nowNanos) {
    for (var group : groups) {
      if (hasLog(group) && group.rivals.isLoneCopy() && isLost.test(rootOf(group)))
        group.giveWay(nowNanos);
    }
  }

  /** What to do, if the region or a lane is waiting for an order or may be. */
  Optional<String> trouble(List<ReplicaId> away) {
    var unusable = groups.stream().filter(it -> it.lane.isLastResort()).toList();
    if (away.isEmpty() && !unusable.isEmpty()) return Optional.of(askToStartOver(unusable));
    if (away.isEmpty() && !host.fence.mayBegin()) return host.fence.trouble();
    if (isOrdered() || isAnyLogInReach()) return Optional.empty();
    if (away.isEmpty()) return Optional.of(askForOrder());
    return Optional.of(
        "this disk is empty, and no replica in reach has a log; start %s. If the region is new, then run %s"
            .formatted(away, COMMAND));
  }

  private static String askToStartOver(List<Group> unusable) {
    var lanes = unusable.stream().map(it -> it.lane.id()).toList();
    var files =
        lanes.stream().map(it -> "index/%s.%d/start-over".formatted(it.home(), it.number()));
    return "the log and the index of %s do not meet, as in a backup that was copied too slowly, and no whole copy is known. If that lasts, connect the other regions and restart, or restore another backup. To erase those topics instead, create %s in the data folder and restart"
        .formatted(lanes, files.toList());
  }

  private String askForOrder() {
    return "%s has not formed: each replica that the config file lists there has an empty folder. If the region is new, run %s"
        .formatted(first().lane.id().home(), COMMAND);
  }

  private boolean isOrdered() {
    return isWaived() || (order != null && !isRefused(order));
  }

  private Optional<Group> working() {
    return groups.stream()
        .filter(it -> it.log.committedThrough() > 0 && it.lane.asOfNanos().isPresent())
        .findFirst();
  }

  private boolean areAllEmpty() {
    return !isAnyLogInReach() && host.neighbours.stream().allMatch(first().rivals::hasHeard);
  }

  private boolean isAnyLogInReach() {
    for (var group : groups) if (hasLog(group) || group.rivals.hasAnyLog()) return true;
    return false;
  }

  private boolean isHeldElsewhere() {
    return groups.stream()
        .flatMap(group -> host.witnesses.logIds(group.lane.id().number()).stream())
        .anyMatch(logId -> logId.position() > 0);
  }

  private Group first() {
    return groups.getFirst();
  }

  private static boolean hasLog(Group group) {
    return group.log.last().position() > 0;
  }

  private static Lineage rootOf(Group group) {
    return group.configuration().lineage().root();
  }
}
