package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.edge.delivery.Frame;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Paths that work in one direction only, for a few replicas only, or very slowly. */
class OddPathsTest {
  @AutoClose private World world;

  @Test
  void twoSecondsAfterAOneWayCutPublishesAreRefusedAtOnce() {
    world = new Feeds(Settings.of(3, 3), LISBON, SYDNEY).world;
    var gateway = world.addGateway(world.topology.regions().getLast());
    world.settle().runFor(ofSeconds(2));
    world.cutOneWay(world.in(1), world.in(0));
    for (int i = 0; i < 40; i++) {
      world.author.publish(gateway, List.of(world.author.draft(world.topics.getFirst())), _ -> {});
      world.runFor(ofMillis(50));
    }

    var outcomes = new ArrayList<Outcome>();
    world.author.publish(
        gateway, List.of(world.author.draft(world.topics.getFirst())), outcomes::addAll);
    world.runFor(ofMillis(200));

    assertEquals(List.of(Outcome.Refused.HOME_UNREACHABLE), outcomes);
  }

  @Test
  void theSmallSideOfASplitRegionSaysThatItIsCutOffAndCatchesUpOnHealing() {
    world = World.running(Settings.of(1, 3), 1);
    var alone = world.in(1).subList(0, 1);
    var most = world.in(1).subList(1, 3);
    var topic = world.topics.getFirst();
    var heal = world.cut(alone, most);
    var unfed = world.runFor(ofSeconds(5)).view(List.of(topic), alone);
    var fed = world.view(List.of(topic), most);

    world.publish(world.machines.getFirst(), topic);

    world.runUntil("the majority has the event", fed::hasEverything);
    assertTrue(alone.getFirst().process.standing(topic.home()).cutOff());
    heal.run();
    world.runUntil("the other side has it too", unfed::hasEverything);
    assertEquals(0, world.relayJudge.secondCopies());
  }

  /** Its client port goes by that to send its viewers on. See {@code StrandedTest}. */
  @Test
  void aReplicaThatLosesAllItsPeersStaysReadyAndFindsItsOwnHomeCutOff() {
    world = World.running(Settings.of(3).withLanes(1), 1).runFor(ofSeconds(3));
    var alone = world.machines.getLast();
    var viewers = world.machines.stream().map(it -> world.view(world.topics, List.of(it))).toList();

    world.runFor(ofSeconds(1)).isolate(List.of(alone));
    world.runFor(ofSeconds(5));

    assertTrue(alone.process.isReady());
    assertEquals(
        List.of(Frame.State.LIVE, Frame.State.LIVE, Frame.State.CUT_OFF),
        viewers.stream().map(it -> it.statuses.get(alone.region).state()).toList());
  }

  @Test
  @KnownBug("one-way-mtu-stays-ready")
  void aReplicaWhoseLargePacketsAreLostIsUnreadyIfItCannotPublish() {
    world = World.running(Settings.of(3).withLanes(8), 1).runFor(ofSeconds(3));
    var faulty = world.machines.getFirst();
    var sound = world.machines.subList(1, 3);
    sound.forEach(it -> world.wires.path(faulty, it).losesFullPackets = true);

    var outcomes = new ArrayList<Outcome>();
    for (int tenth = 0; tenth < 600; tenth++) {
      var via = world.machines.get(tenth % 3);
      boolean counts = tenth >= 200 && via.equals(faulty) && faulty.process.isReady();
      var draft = world.author.noise(world.any(world.topics), 2000);
      world.author.publish(via, List.of(draft), counts ? outcomes::addAll : _ -> {});
      world.runFor(ofMillis(100));
    }

    outcomes.removeIf(Outcome.Stored.class::isInstance);
    assertEquals(0, outcomes.size(), "publishes that it failed while it was ready");
  }

  @Test
  @KnownBug("one-way-cut-on-the-detour")
  void publishesGoByAThirdWayIfTheSecondIsCutOneWay() {
    for (long seed = 1; seed <= 4; seed++) {
      var settings = Settings.of(1, 1, 1, 1).withLanes(2);
      var feeds = Feeds.settled(settings, seed, LISBON, VIRGINIA, OREGON, MUMBAI);
      world = feeds.world;
      var topic =
          world
              .topicsOf(world.topology.lanes(world.in(VIRGINIA).getFirst().region).getFirst())
              .getFirst();
      var outcomes = new ArrayList<Outcome>();
      for (int i = 0; i < 200; i++) {
        if (i == 100) {
          feeds.cut(LISBON, VIRGINIA);
          world.cutOneWay(world.in(OREGON), world.in(VIRGINIA));
        }
        world.author.publish(
            world.machines.getFirst(), List.of(world.author.draft(topic)), outcomes::addAll);
        world.runFor(ofMillis(40));
      }
      feeds.run(5);

      assertEquals(
          200, outcomes.stream().filter(Outcome.Stored.class::isInstance).count(), "stored");
      world.close();
    }
  }

  @Test
  @KnownBug("distant-home-refused")
  void aHomeThatIsNearlyTwoSecondsAwayTakesPublishes() {
    world = World.running(Settings.of(1, 1), 1);
    var home = world.machines.getFirst();
    var far = world.machines.getLast();
    world.wires.path(home, far).delayNanos = ofMillis(1800).toNanos();
    world.wires.path(far, home).delayNanos = ofMillis(1800).toNanos();
    far.kill().start();
    world.runFor(ofSeconds(60));

    assertInstanceOf(Outcome.Stored.class, world.publish(far, world.topics.getFirst()));
  }
}
