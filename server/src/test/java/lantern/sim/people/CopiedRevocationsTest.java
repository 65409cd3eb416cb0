package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.listing;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lantern.KnownBug;
import lantern.OutsideFaultModel;
import lantern.base.cluster.Residency;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Register;
import lantern.base.revoked.RegisterPage;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;
import lantern.sim.Machine;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.TokenHolder;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Three homes of one replica. The last is {@code write_only}, so it has no other home's copy. */
class CopiedRevocationsTest {
  private static final List<TokenId> ANAS = List.of(token("ana", null, 20), token("ana", null, 0));
  private static final List<TokenId> GOOD = List.of(token("bo", null, 20), token("cy", "c1", 0));
  private static final Revocation OF_ANA = Revocation.ofUser("ana", 25);

  @AutoClose private final World world = new World(Settings.of(1, 1, 1).withLanes(4), 1);
  private final Revoker revoker = new Revoker(world);
  private final Machine first = world.machines.get(0);
  private final Machine second = world.machines.get(1);
  private final Machine apart = world.machines.get(2);

  CopiedRevocationsTest() {
    revoker.stayAtLevelThree();
    world.restrict(new Residency(Map.of(), Set.of(apart.region))).orders.keepGiving();
    world.settle().runFor(ofSeconds(30));
  }

  @Test
  void aRevocationThatOneHomeHasReachesTheOthersOnce() {
    var anas = hold(ANAS);
    revoker.requireSettled();
    revoker.insist(first, OF_ANA, List.of(first.region));
    world.runFor(ofSeconds(30));
    assertTrue(anas.stream().allMatch(TokenHolder::isOut));
    for (var machine : world.machines) {
      var notices = machine.process.topics().head(Revocation.noticesOf(machine.region));
      assertEquals(1, notices.orElseThrow().seq());
    }
  }

  @Test
  void aRestoredHomeMakesOlderTokensWaitUntilItHasCopied() {
    var backup = apart.snapshot();
    revoker.insist(first, OF_ANA, world.topology.regions());
    var heal = world.isolate(List.of(apart));
    restore(apart, backup);
    var anas = hold(ANAS);
    var good = hold(GOOD);
    var newer = revoker.hold(token("ana", null, 1000), List.of(apart));
    world.runFor(ofSeconds(60));
    assertTrue(newer.hasEveryTopic());
    heal.run();
    requireSorted(anas, good);
  }

  @Test
  void soDoesARebuiltOne() {
    revoker.insist(first, OF_ANA, world.topology.regions());
    var heal = world.isolate(List.of(apart));
    world.judge.excuseLoss(apart.region);
    apart.wipe().start();
    var anas = hold(ANAS);
    var good = hold(GOOD);
    world.runFor(ofSeconds(60));
    assertTrue(apart.process.isReady());
    heal.run();
    requireSorted(anas, good);
  }

  @Test
  void twoRestoredHomesDoNotVouchForEachOther() {
    var backups = List.of(second.snapshot(), apart.snapshot());
    revoker.insist(first, OF_ANA, world.topology.regions());
    var heal = world.isolate(List.of(first));
    restore(second, backups.getFirst());
    restore(apart, backups.getLast());
    var anas = hold(ANAS);
    var good = hold(GOOD);
    world.runFor(ofSeconds(60));
    heal.run();
    requireSorted(anas, good);
  }

  @Test
  void norDoHomesWhoseRollbacksAreNoticedInTurn() {
    loseARevocationEverywhere();
    var later = token("bo", null, world.runFor(ofSeconds(10)).time.nowNanos() / 1_000_000_000);
    restoreInTurn(world.machines);
    requireSorted(hold(ANAS.subList(0, 1)), hold(List.of(later)));
  }

  @Test
  void theHomeThatWasNoticedFirstEndsItsConnectionsToo() {
    loseARevocationEverywhere();
    // Until the last rollback is noticed, nothing can keep the token out.
    revoker.forgetAll(world.time.nowNanos() / 1_000_000_000);
    restoreInTurn(List.of(apart, first));
    var ana = revoker.hold(ANAS.getFirst(), List.of(apart));
    restoreInTurn(List.of(second));
    world.runFor(ofSeconds(20));
    assertTrue(ana.isOut());
  }

  @Test
  void anotherOutageBeforeTheLastIsNoticedHidesNothing() {
    loseARevocationEverywhere();
    restoreInTurn(List.of(first, second));
    rebootAll();
    restoreInTurn(List.of(apart));
    requireSorted(hold(ANAS.subList(0, 1)), List.of());
  }

  @Test
  @KnownBug("outage-and-restores-void-tokens")
  void theSameStepsAfterAMerePowerCutVoidNothing() {
    rebootAll();
    restoreInTurn(world.machines);
    requireSorted(List.of(), hold(ANAS));
  }

  @Test
  void anOutageVoidsNothingWhileAnEpochFromBeforeItLasts() {
    rebootAll();
    restoreInTurn(List.of(second, apart));
    world.runFor(ofSeconds(10));
    first.kill();
    restoreInTurn(List.of(apart));
    requireSorted(List.of(), hold(GOOD));
  }

  @Test
  void anOutageVoidsNothingInHomesThatAreThenReplaced() {
    rebootAll();
    rebuildInTurn();
    restoreInTurn(world.machines);
    requireSorted(List.of(), hold(GOOD));
  }

  @Test
  @OutsideFaultModel("rebuilt-homes-inherit-a-rollback")
  void homesThatAreRebuiltBeforeAnyRollbackIsNoticedVoidOlderTokens() {
    loseARevocationEverywhere();
    rebuildInTurn();
    requireSorted(hold(ANAS.subList(0, 1)), List.of());
  }

  @Test
  void homesThatRebootInTurnAndAreRestoredInTurnVoidNothing() {
    for (var machine : world.machines) {
      machine.cutPower().start();
      world.runFor(ofSeconds(10));
    }
    restoreInTurn(world.machines);
    requireSorted(List.of(), hold(GOOD));
  }

  private void loseARevocationEverywhere() {
    var snapshots = world.machines.stream().map(Machine::snapshot).toList();
    revoker.insist(first, OF_ANA, world.topology.regions());
    // Each home goes back within its epoch and with no witness, which `excuseLoss` does not allow.
    world.judge.historyIsLost = true;
    world.machines.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));
    world.machines.forEach(Machine::start);
  }

  private void rebootAll() {
    world.runFor(ofSeconds(10)).machines.forEach(Machine::cutPower);
    world.machines.forEach(Machine::start);
  }

  private void rebuildInTurn() {
    for (var machine : world.machines) {
      world.runFor(ofSeconds(20)).judge.excuseLoss(machine.region);
      machine.wipe().start();
    }
  }

  private void restoreInTurn(List<Machine> machines) {
    for (var machine : machines) {
      world.runFor(ofSeconds(20));
      restore(machine, machine.kill().snapshot());
    }
  }

  @Test
  void oneWholeHomeIsEnoughWhileAnotherIsDown() {
    var backup = apart.snapshot();
    revoker.insist(first, OF_ANA, world.topology.regions());
    first.kill();
    restore(apart, backup);
    requireSorted(hold(ANAS), hold(GOOD));
  }

  @Test
  void homesThatAreRebuiltInTurnForgetNothingAndVoidNothing() {
    revoker.insist(first, OF_ANA, world.topology.regions());
    world.runFor(ofSeconds(2));
    var anas = hold(ANAS);
    var good = hold(GOOD);
    for (var machine : world.machines) {
      world.judge.excuseLoss(machine.region);
      machine.wipe();
      world.settle().runFor(ofSeconds(10));
    }
    requireSorted(anas, good);
  }

  @Test
  void aRestoredHomeIsCopiedAgainFromItsFirstRow() {
    var backup = first.snapshot();
    revoker.insist(first, Revocation.ofToken("lost"), List.of(first.region));
    var heal = world.runFor(ofSeconds(10)).isolate(List.of(first));
    restore(first, backup);
    revoker.insist(first, OF_ANA, List.of(first.region));
    heal.run();
    world.runFor(ofSeconds(30));
    requireSorted(hold(ANAS), hold(GOOD));
  }

  @Test
  void aRegisterOfManyPagesIsCopiedWholeThroughACrash() {
    int count = 6 * RegisterPage.MAX_ROWS;
    var backup = apart.snapshot();
    for (int i = 0; i < count; i++)
      revoker.insist(first, Revocation.ofToken("t" + i), List.of(first.region));
    restore(apart, backup);
    var last = hold(List.of(token(null, "t" + (count - 1), 0)));
    var notices = Revocation.noticesOf(apart.region);
    world.runUntil("a page is stored", () -> headApart(notices).seq() > 0);
    var mark = new Register(apart.region, world.topology).wholeMark(headApart(notices).epoch());
    apart.kill().start();
    world.runUntil("it says that it is whole", () -> headApart(mark).seq() > 0);
    assertEquals(count, headApart(notices).seq());
    requireSorted(last, hold(GOOD));
    for (int i = 0; i < count; i++)
      assertEquals(Ruling.REVOKED, revoker.ruleOn(apart, token(null, "t" + i, 0), Use.READING));
  }

  @Test
  void anOnlyHomeTakesALostLanesRevocationsBackFromItsRegister() {
    var undated = IntStream.range(0, 20).mapToObj(i -> token("u" + i, null, 0)).toList();
    for (int i = 0; i < undated.size(); i++)
      revoker.insist(apart, Revocation.ofUser("u" + i, 25), List.of(apart.region));
    int lane = (Revocation.noticesOf(apart.region).lane(world.topology).number() + 1) % 4;
    world.machines.forEach(Machine::kill);
    var files = apart.snapshot();
    assertTrue(files.files().keySet().removeIf(it -> it.contains(apart.region + "." + lane + ".")));
    apart.disk.volume.revert(files.files(), files.births());
    apart.wasHarmed = true;
    apart.ownFile = listing(world, List.of(apart.region));
    world.judge.excuseLoss(apart.region);
    apart.start();
    requireSorted(hold(undated), hold(GOOD.subList(1, 2)));
  }

  private Cursor headApart(Topic topic) {
    return apart.process.topics().head(topic).orElse(new Cursor(Epoch.NONE, 0));
  }

  private void restore(Machine machine, Machine.Snapshot backup) {
    world.judge.excuseLoss(machine.region);
    machine.restore(backup).start();
  }

  private List<TokenHolder> hold(List<TokenId> ids) {
    return ids.stream().map(id -> revoker.hold(id, List.of(apart))).toList();
  }

  private void requireSorted(List<TokenHolder> revoked, List<TokenHolder> good) {
    world.runUntil(
        "revoked tokens are judged",
        () -> revoked.stream().allMatch(it -> it.isOut() || it.uses > 0));
    world.runUntil("others are served", () -> good.stream().allMatch(TokenHolder::hasEveryTopic));
    assertFalse(revoked.stream().anyMatch(it -> it.uses > 0), "a revoked token was served");
    assertFalse(good.stream().anyMatch(it -> it.refusals > 0), "a good token was refused");
  }
}
