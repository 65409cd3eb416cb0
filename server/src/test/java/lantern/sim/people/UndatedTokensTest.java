package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static lantern.base.cluster.FeatureLevel.OLDEST;
import static lantern.base.cluster.FeatureLevel.RELEASE_0_8;
import static lantern.sim.Offboarding.listing;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.base.cluster.Levels;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Feature level 4 refuses a named token with no date, so it waits while those are in use. */
class UndatedTokensTest {
  private static final TokenId UNDATED = token("ana", null, 0);
  private static final Duration TRIAL = ofSeconds(12);

  @AutoClose private final World world = new World(Settings.of(3, 1).withLanes(1), 1);
  private final Revoker revoker = new Revoker(world);
  private final Machine first = world.machines.getFirst();
  private final Machine far = world.machines.getLast();

  @Test
  void aNewClusterTakesNoneFromItsFirstMomentAndWaitsForNone() {
    world.addGateway(first.region);
    var holders = world.hosts().stream().map(it -> revoker.hold(UNDATED, List.of(it))).toList();
    world.in(0).forEach(Machine::start);
    world.runFor(ofSeconds(20)).settle();
    revoker.requireSettled();
    holders.forEach(it -> assertTrue(it.isOut() && it.uses == 0));
    assertEquals(Ruling.UNDATED, revoker.ruleOn(far, token(null, "9f", 0), Use.REPAIRING));
    assertEquals(Ruling.GOOD, revoker.ruleOn(far, TokenId.NONE, Use.WRITING));
  }

  @Test
  void norDoesAnOnlyHomeWhoseLevelIsSlowToRise() {
    try (var alone = new World(Settings.of(3).withLanes(1), 1)) {
      var all = new Revoker(alone);
      var slow = alone.machines.getLast();
      alone.machines.forEach(Machine::start);
      alone.runUntil("it has formed", () -> alone.machines.getFirst().process.isReady());
      alone.isolate(List.of(slow));
      var holder = all.hold(UNDATED, alone.machines.subList(0, 2));
      alone.runFor(ofSeconds(20));
      assertFalse(alone.machines.getFirst().process.replica.levels().allows(RELEASE_0_8));
      assertEquals(0, holder.uses);
    }
  }

  @Test
  void requestsHoldTheLevelBackUntilATrialAfterTheLast() {
    assertRequestsHoldItBack(far);
  }

  @Test
  void soDoThoseToAGateway() {
    assertRequestsHoldItBack(world.addGateway(far.region));
  }

  private void assertRequestsHoldItBack(Host host) {
    upgrade();
    for (int i = 0; i < 5; i++) {
      assertEquals(Ruling.GOOD, revoker.ruleOn(host, UNDATED, Use.WRITING));
      assertHeldBackFor(TRIAL.minusSeconds(2));
    }
    assertEquals(host.id, far.process.report().upgrade().undatedTokensOn());
    assertNull(first.process.report().upgrade().undatedTokensOn());

    awaitRise();
    assertEquals(Ruling.UNDATED, revoker.ruleOn(host, UNDATED, Use.WRITING));
  }

  @Test
  void soDoesAQuietConnectionWhichAnOrderThenEnds() {
    var gateway = world.addGateway(first.region);
    upgrade();
    var holder = revoker.hold(UNDATED, List.of(gateway));
    holder.makesRequests = false;
    assertHeldBackFor(TRIAL.multipliedBy(3));
    assertTrue(holder.hasEveryTopic());

    revoker.finishUpgrade();
    world.runFor(ofSeconds(2));
    assertTrue(holder.isOut());
  }

  @Test
  void oneThatHasClosedDoesNotAndNorDoesARevokedToken() {
    upgrade();
    var holder = revoker.hold(UNDATED, List.of(first));
    world.runUntil("it is served", holder::hasEveryTopic);
    revoker.insist(first, Revocation.ofUser("ana", 5), world.topology.regions());
    assertTrue(awaitRise().compareTo(TRIAL.multipliedBy(2)) < 0);
  }

  @Test
  void aRegionThatIsAddedMeanwhileTakesThemAndHoldsItBackToo() {
    var older = world.in(0);
    world.orders.keepGiving();
    revoker.stayAtLevelThree();
    older.forEach(it -> it.ownFile = listing(world, List.of(first.region)));
    older.forEach(Machine::start);
    world.runFor(ofSeconds(10)).machines.forEach(it -> it.kill().ownFile = null);
    revoker.upgrade(TRIAL);
    var holder = revoker.hold(UNDATED, List.of(far));
    assertHeldBackFor(TRIAL.multipliedBy(3));
    assertTrue(holder.hasEveryTopic());
  }

  @Test
  void aGatewayOfTheLastReleaseCannotReportThemSoTheTrialBeginsWhenItGoes() {
    var gateway = world.addGateway(far.region).kill(false);
    gateway.release = new Levels.Release(OLDEST, TRIAL);
    world.machines.forEach(it -> it.release = new Levels.Release(RELEASE_0_8, TRIAL));
    gateway.start();
    far.start();
    world.runFor(ofSeconds(5)).settle();
    assertHeldBackFor(TRIAL.multipliedBy(2));
    gateway.kill(false);
    assertHeldBackFor(TRIAL.minusSeconds(2));
    awaitRise();
  }

  private void upgrade() {
    revoker.stayAtLevelThree();
    world.settle().runFor(ofSeconds(10));
    revoker.upgrade(TRIAL);
  }

  private void assertHeldBackFor(Duration time) {
    world.runFor(time);
    world.machines.forEach(it -> assertEquals(OLDEST, it.process.replica.levels().floor()));
  }

  private Duration awaitRise() {
    var waited =
        world.runUntil(
            "the level rises",
            () ->
                world.machines.stream()
                    .allMatch(it -> it.process.replica.levels().allows(RELEASE_0_8)));
    world.runFor(ofSeconds(1));
    return waited;
  }
}
