package lantern.sim.people;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.listing;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;
import lantern.sim.GatewayHost;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.TokenHolder;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One home forms at once. The other forms when it is added, and lacks the earlier revocations. */
class NewerHomesTest {
  private static final TokenId DATED = token("ana", null, 10);
  private static final TokenId UNDATED = token("ana", null, 0);
  private static final Revocation OF_ANA = Revocation.ofUser("ana", 15);

  @AutoClose private final World world = new World(Settings.of(3, 1).withLanes(8), 1);
  private final Revoker revoker = new Revoker(world);
  private final List<Machine> older = world.in(0);
  private final Machine newer = world.in(1).getFirst();
  private final List<Region> first = List.of(older.getFirst().region);
  private final Topology formerFile = listing(world, first);

  NewerHomesTest() {
    revoker.stayAtLevelThree();
    world.orders.keepGiving();
    restart(older, formerFile);
    world.runFor(ofSeconds(20));
  }

  @Test
  void aGatewayThatLacksAHomeIsNotToldThatAllHaveStoredIt() {
    addNewer();
    var gateway = world.addGateway(first.getFirst()).kill(false);
    gateway.ownFile = formerFile;
    requireIncomplete(ready(gateway));
  }

  @Test
  void aReplicaThatLacksAHomeIsNotToldThatAllHaveStoredIt() {
    addNewer();
    for (var late : older) {
      restart(List.of(late), formerFile);
      world.runFor(ofSeconds(30));
      requireIncomplete(late);
      restart(List.of(late), null);
    }
  }

  @Test
  void aGatewayWithNoRoomToAskTheOlderHomeLetsNoOlderTokenIn() {
    var gateway = revokeAndAddGateway();
    revoker.crowd(gateway, first.getFirst());
    requireKeptOut(gateway, DATED, UNDATED);
    var fresh = revoker.hold(token("ana", null, 1000), List.of(gateway));
    world.runUntil("a newer token is served", () -> fresh.homesUsed.contains(newer.region));
  }

  @Test
  void aGatewayBelievesNoCopyOfTheOlderHomeThatHasGoneBack() {
    try (var wide = World.running(Settings.of(1, 3), 1)) {
      var all = new Revoker(wide);
      var home = wide.in(0).getFirst();
      var behind = wide.in(1).subList(0, 1);
      wide.isolate(behind);
      all.insist(wide.runFor(ofSeconds(5)).in(0).getFirst(), OF_ANA, List.of(home.region));
      var gateway = wide.runFor(ofSeconds(2)).addGateway(behind.getFirst().region);
      var letMove = wide.cut(List.of(gateway), behind);
      var viewer = all.hold(token("dee", null, 1000), List.of(gateway));
      wide.runUntil("it knows both homes", viewer::hasEveryTopic);
      wide.runFor(ofSeconds(3)).in(1).subList(1, 3).forEach(Machine::kill);
      letMove.run();
      wide.runUntil("it moves", () -> behind.getFirst().equals(gateway.upstream()));
      var ana = all.hold(DATED, List.of(gateway));
      wide.runFor(ofSeconds(30));
      assertFalse(ana.homesUsed.contains(home.region));
    }
  }

  @Test
  void aGatewayThatOutlivesItsHomesRestoreInACutRevivesNoToken() {
    addNewer();
    var backup = newer.snapshot();
    revoker.insist(newer, OF_ANA, world.topology.regions());
    var gateway = gatewayThatKnowsBothHomes();
    var heal = world.cut(older, List.of(newer));
    world.judge.excuseLoss(newer.region);
    newer.restore(backup);
    world.runFor(ofSeconds(5));
    newer.start();
    var holders = requireKeptOut(ready(gateway), DATED, UNDATED);
    heal.run();
    world.runUntil("they are out", () -> holders.stream().allMatch(TokenHolder::isOut));
  }

  @Test
  void aHomeThatWasLastHeardBeforeARestoreVouchesForNothing() {
    addNewer();
    var gateway = gatewayThatKnowsBothHomes();
    world.cut(older, List.of(newer));
    var healGateway = world.runFor(ofSeconds(5)).cut(List.of(gateway), List.of(newer));
    var backup = newer.snapshot();
    revoker.insist(older.getFirst(), OF_ANA, first);
    revoker.insist(newer, OF_ANA, List.of(newer.region));
    world.judge.excuseLoss(newer.region);
    newer.restore(backup);
    world.runFor(ofSeconds(5));
    newer.start();
    healGateway.run();
    requireKeptOut(ready(gateway), DATED, UNDATED);
  }

  @Test
  void aCutOffGatewayServesOlderTokensThatNobodyRevoked() {
    var gateway = revokeAndAddGateway();
    world.cut(older, List.of(newer));
    world.runFor(ofSeconds(10));
    for (var id : List.of(token("bo", null, 10), token("cy", null, 0))) {
      var good = revoker.hold(id, List.of(gateway));
      world.runUntil("it is served", good::hasEveryTopic);
    }
  }

  @Test
  void aCutOffGatewayServesMoreViewersThanItHasRoomForLookups() {
    var gateway = revokeAndAddGateway();
    world.cut(older, List.of(newer));
    world.runFor(ofSeconds(10));
    for (int i = 0; i < 1000; i++) {
      var id = token("viewer " + i, null, 10);
      assertEquals(Ruling.GOOD, revoker.ruleOn(gateway, id, Use.READING), "viewer " + i);
      world.runFor(ofMillis(20));
    }
  }

  @Test
  void aWriteOnlyHomeThatIsAddedLaterKeepsAnUndatedTokenOut() {
    revoker.insist(older.getFirst(), OF_ANA, first);
    world.restrict(new Residency(Map.of(), Set.of(newer.region)));
    addNewer();
    requireKeptOut(newer, UNDATED);
  }

  @Test
  void aRevocationReachesAWriteOnlyHomeThatNoOtherReplicaListedYet() {
    world.restrict(new Residency(Map.of(), Set.of(newer.region)));
    restart(List.of(newer), null);
    revoker.insist(older.getFirst(), Revocation.ofUser("ana", 1001), first);
    addNewer();
    requireKeptOut(newer, token("ana", null, 1000));
  }

  @Test
  void removingTheOldestHomeVoidsNoTokenThatNobodyRevoked() {
    addNewer();
    older.forEach(Machine::kill);
    restart(List.of(newer), listing(world, List.of(newer.region)));
    var good = revoker.hold(DATED, List.of(newer));
    world.runUntil("it is served", good::hasEveryTopic);
  }

  /** With no file, they get the one that lists both homes. */
  private void restart(List<Machine> machines, Topology file) {
    machines.forEach(it -> it.kill().ownFile = file);
    machines.forEach(Machine::start);
    world.runUntil("they are ready", () -> machines.stream().allMatch(it -> it.process.isReady()));
  }

  private void addNewer() {
    restart(older, null);
    world.settle().runFor(ofSeconds(3));
  }

  private GatewayHost ready(GatewayHost gateway) {
    world.runUntil("the gateway is ready", gateway.start().running()::isReady);
    return gateway;
  }

  private GatewayHost revokeAndAddGateway() {
    revoker.insist(older.getFirst(), OF_ANA, first);
    addNewer();
    return gatewayThatKnowsBothHomes();
  }

  private GatewayHost gatewayThatKnowsBothHomes() {
    var gateway = ready(world.runFor(ofSeconds(2)).addGateway(newer.region));
    var viewer = revoker.hold(token("dee", null, 1000), List.of(gateway));
    world.runUntil("it knows both homes", viewer::hasEveryTopic);
    world.runFor(ofSeconds(3));
    return gateway;
  }

  /** The homes that it lists store the revocation all the same. */
  private void requireIncomplete(Host via) {
    var holder = revoker.hold(token(null, via.id.name(), 0), older);
    var stored = revoker.revoke(via, Revocation.ofToken(via.id.name()), first);
    world.runFor(ofSeconds(5));
    assertNotEquals(Set.copyOf(first), stored);
    world.runUntil("the token is out", holder::isOut);
  }

  private List<TokenHolder> requireKeptOut(Host host, TokenId... ids) {
    var holders = Stream.of(ids).map(id -> revoker.hold(id, List.of(host))).toList();
    world.runFor(ofSeconds(30));
    for (var holder : holders) {
      assertFalse(holder.homesUsed.contains(newer.region), "a revoked token reads");
      assertEquals(Set.of(), holder.homesWritten, "a revoked token writes");
    }
    return holders;
  }
}
