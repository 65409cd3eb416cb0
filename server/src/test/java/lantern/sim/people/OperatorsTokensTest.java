package lantern.sim.people;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;
import lantern.sim.Machine;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a token may do on a replica that has missed a revocation, and cannot reach its home. */
class OperatorsTokensTest {
  @AutoClose private final World world = World.running(Settings.of(3), 1).runFor(ofSeconds(1));
  private final Revoker revoker = new Revoker(world);
  private final Machine apart = world.in(0).getLast();
  private final TokenId dismissed = issuedNow();

  @Test
  void aTokenThatCannotBeJudgedMayOnlyRepairHoweverFreshItIs() {
    apart.kill();
    var revocation = Revocation.ofUser("op", dismissed.issuedAtSeconds() + 1);
    revoker.insist(world.in(0).getFirst(), revocation, world.topology.regions());
    world.isolate(List.of(apart.start()));
    assertEquals(List.of(), usesOf(dismissed));

    world.runFor(ofSeconds(30));
    assertEquals(List.of(Use.REPAIRING), usesOf(dismissed));
    assertEquals(List.of(Use.REPAIRING), usesOf(issuedNow()));
    assertEquals(List.of(Use.values()), usesOf(TokenId.NONE));
  }

  @Test
  void aFreshTokenGivesNoOrderThatMayLoseEventsIfAHomeOutOfReachHasRevokedIt() {
    world.isolate(List.of(apart));
    usesOf(dismissed);
    world.runFor(ofSeconds(30));
    var fresh = issuedNow();
    var revocation = Revocation.ofUser("op", fresh.issuedAtSeconds() + 1);
    revoker.insist(world.in(0).getFirst(), revocation, world.topology.regions());
    assertFalse(usesOf(fresh).contains(Use.WRITING));
  }

  @Test
  @KnownBug("cut-off-replica-obeys-a-revoked-token")
  void aRevokedTokenMayNotEvenRepair() {
    world.isolate(List.of(apart));
    usesOf(dismissed);
    var revocation = Revocation.ofUser("op", dismissed.issuedAtSeconds() + 1);
    revoker.insist(world.in(0).getFirst(), revocation, world.topology.regions());

    world.runFor(ofMinutes(2));

    assertFalse(usesOf(dismissed).contains(Use.REPAIRING), "it may still change the voters");
  }

  private TokenId issuedNow() {
    return token("op", null, world.time.nowNanos() / 1_000_000_000);
  }

  private List<Use> usesOf(TokenId id) {
    return Stream.of(Use.values())
        .filter(use -> revoker.ruleOn(apart, id, use) == Ruling.GOOD)
        .toList();
  }
}
