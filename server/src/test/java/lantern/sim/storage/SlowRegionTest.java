package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.log.Room;
import lantern.base.topic.Topic;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How long a home holds its events for a region that is heard, and does not keep up. */
class SlowRegionTest {
  private static final Duration RETENTION = ofSeconds(4);
  private static final Duration MAX_HOLD = ofSeconds(40);
  private static final int FEED_BYTES_PER_SECOND = 40_000;

  @AutoClose private World world;
  private Topic topic;

  private void begin(Duration maxHold, int regions) {
    var sizes = List.of(1, 1, 1).subList(0, regions).toArray(Integer[]::new);
    world = World.running(Settings.of(sizes).withLanes(1).withRetention(RETENTION, maxHold), 1);
    topic = world.topics.getFirst();
  }

  private SharedCap capInto(int region, double feeds) {
    var others = world.machines.stream().filter(it -> !world.in(region).contains(it)).toList();
    long rate = (long) (feeds * FEED_BYTES_PER_SECOND);
    return new SharedCap(world, others, world.in(region), rate, ofMillis(100));
  }

  private void feedFor(int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      var draft = world.author.noise(topic, FEED_BYTES_PER_SECOND / 10);
      world.author.publish(world.in(0).getFirst(), List.of(draft), _ -> {});
      world.runFor(ofMillis(100));
    }
  }

  private long publish() {
    var outcome = world.publish(world.in(0).getFirst(), topic);
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor().seq();
  }

  @Test
  void oneThatIsBehindByLessLosesNothingHoweverLongThatLasts() {
    begin(MAX_HOLD, 2);
    var viewer = world.view(List.of(topic), world.in(1));
    var link = capInto(1, 0.5);
    feedFor(45);
    link.resize(FEED_BYTES_PER_SECOND * 12 / 10);
    feedFor(60);
    link.lift();
    world.settle();
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void oneThatLostItsHoldCatchesUpOnceItsLinkHasRoom() {
    begin(MAX_HOLD, 2);
    var viewer = world.view(List.of(topic), world.in(1));
    var link = capInto(1, 0.2);
    feedFor(120);
    link.resize(FEED_BYTES_PER_SECOND * 2);
    feedFor(100);
    assertFalse(viewer.resets.isEmpty());
    assertTrue(world.judge.head(topic) - viewer.seq(topic) < 20, "it is live again");
  }

  @Test
  void restartsOfTheHomeDoNotRenewItsHold() {
    begin(MAX_HOLD, 2);
    world.cutOneWay(world.in(0), world.in(1));
    long seq = publish();
    world.runFor(ofSeconds(25)).in(0).getFirst().kill().start();
    assertFalse(world.runFor(ofSeconds(15)).judge.hasExpired(topic, seq));
    assertTrue(world.runFor(ofSeconds(12)).judge.hasExpired(topic, seq));
  }

  @Test
  void norDoesAReportNowAndThen() {
    begin(MAX_HOLD, 2);
    world.cutOneWay(world.in(0), world.in(1));
    long seq = publish();
    for (int round = 0; round < 4; round++) {
      Runnable mend = world.cutOneWay(world.in(1), world.in(0));
      world.runFor(ofSeconds(12));
      mend.run();
      world.runFor(ofSeconds(1));
    }
    assertTrue(world.judge.hasExpired(topic, seq));
  }

  /** The home has restarted, and so knows the second region's position only from its log. */
  @Test
  void theEndOfOneRegionsHoldLeavesAnothersAlone() {
    begin(MAX_HOLD, 3);
    var viewer = world.view(List.of(topic), world.in(2));
    world.settle().cutOneWay(world.machines, world.in(1));
    world.runFor(ofSeconds(30));
    Runnable mend = world.isolate(world.in(2));
    world.in(0).getFirst().kill().start();
    world.runFor(ofSeconds(5));
    long seq = publish();
    assertFalse(world.runFor(ofSeconds(30)).judge.hasExpired(topic, seq));
    mend.run();
    world.runUntil("the second region has it", viewer::hasEverything);
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aLongTimeWithNoLeaderDoesNotUseUpTheHoldOnWhatFollows() {
    var settings = Settings.of(3, 1).withLanes(1).withRetention(RETENTION, MAX_HOLD);
    world = World.running(settings, 1).runFor(ofSeconds(5));
    topic = world.topics.getFirst();
    var others = world.in(0).subList(1, 3);
    others.forEach(it -> it.process.pause());
    world.runFor(MAX_HOLD.plusSeconds(20)).cutOneWay(world.in(0), world.in(1));
    others.forEach(it -> it.process.resume());
    world.runUntil(
        "a publish is stored",
        () -> world.publish(world.in(0).getFirst(), topic) instanceof Outcome.Stored);
    long seq = world.judge.head(topic);

    assertFalse(world.runFor(MAX_HOLD.minusSeconds(5)).judge.hasExpired(topic, seq));
  }

  @Test
  void aShortageEndsItsHoldAsItDoesAnAbsentRegions() {
    begin(ofMinutes(30), 2);
    world.cutOneWay(world.in(0), world.in(1));
    long seq = publish();
    assertFalse(world.runFor(ofSeconds(20)).judge.hasExpired(topic, seq));
    world.in(0).getFirst().room = Room.FULL;
    assertTrue(world.runFor(ofSeconds(7)).judge.hasExpired(topic, seq));
  }
}
