package lantern.sim.upgrade;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.FeatureLevel;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Feed;
import lantern.base.topic.Writer;
import lantern.sim.Gathering;
import lantern.sim.Machine;
import lantern.sim.Offboarding;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A home that is rebuilt on empty folders can do all that it could before. */
class RebuiltLevelTest {
  @AutoClose private final World world = World.running(Settings.of(1, 1), 1).runFor(ofSeconds(10));
  private final Machine home = world.machines.getFirst();

  @Test
  void itTakesTheFeatureLevelFromAnotherRegion() {
    rebuild();
    assertEquals(FeatureLevel.NEWEST, home.process.replica.levels().inForce());
  }

  @Test
  void whileTheOtherRegionsAreDownItTakesWritersKeptValuesMembersAndRevocations() {
    world.machines.getLast().kill();
    rebuild();

    var topic = world.topics.getFirst();
    var draft = world.author.draft(topic).by(Writer.named("outbox")).keptFor(60);
    assertInstanceOf(Outcome.Stored.class, world.publish(home, List.of(draft)).getFirst());
    var guest = new Gathering(world).join(topic, List.of(home));
    world.runUntil("it has joined", () -> guest.count == 1);
    new Revoker(world).insist(home, Revocation.ofToken("9f"), List.of(home.region));
  }

  /** It is below level 4 until it hears another region. */
  @Test
  void butNoUndatedToken() {
    world.machines.getLast().kill();
    rebuild();
    var revoker = new Revoker(world);

    var holder = revoker.hold(Offboarding.token("ana", null, 0), List.of(home));
    world.runFor(ofMinutes(2));

    assertEquals(0, holder.uses);
  }

  /** A gateway that has run all along still knows of level 4, and passes a switch on. */
  @Test
  void norASwitchOfAFeedWhichTheLastLevelCouldNotRead() {
    world.machines.getLast().kill();
    rebuild();
    var part = new Feed("lisbon").part(0);

    var outcomes = world.publish(home, List.of(Draft.switching(part, true, 1)));

    assertEquals(List.of(Outcome.Refused.NOT_UPGRADED), outcomes);
  }

  private void rebuild() {
    world.judge.excuseLoss(home.region);
    home.wipe().start();
    world.runUntil("it has formed", () -> world.isWell(home));
    world.runFor(ofSeconds(60));
  }
}
