package lantern.sim.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.sim.Indexers;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The judge holds each committed entry against the feeds that are on. */
class LabelsTest {
  private static final Feed PROJECT = new Feed("lisbon/acme");
  private static final Feed HOME = new Feed("lisbon");
  private static final Topic BOARD = topic("lisbon/acme/roadmap");

  @AutoClose private final World world = World.running(Settings.of(3, 1), 1);
  private final Machine replica = world.machines.getFirst();

  @Test
  void aFeedHasTheEventsAndResetsUnderItsPrefixAndNoOthers() {
    turn(PROJECT, true);
    turn(HOME, true);
    var gateway = world.addGateway(world.topology.regions().getLast());
    var readers =
        List.of(
            world.view(PROJECT.parts(), List.of(gateway)), world.view(HOME.parts(), world.in(0)));
    world.settle();
    readers.forEach(reader -> reader.resets.clear());
    long earlier = eventsIn(HOME);
    var drafts = new ArrayList<Draft>();
    for (String name : List.of("acme/roadmap", "acme/a/b", "acme", "acme2/x", "acme/roadmap"))
      drafts.add(world.author.draft(topic("lisbon/" + name)));
    drafts.add(world.author.reset(BOARD, OptionalLong.of(10)));
    drafts.add(world.author.kept(BOARD));
    world.publish(replica, drafts);
    world.runUntil("both have all", () -> readers.stream().allMatch(it -> it.hasEverything()));

    assertEquals(5, eventsIn(PROJECT));
    assertEquals(7, eventsIn(HOME) - earlier);
    readers.forEach(reader -> assertEquals(List.of(), reader.resets));
  }

  @Test
  void aRetryGetsItsTopicsNumberAndIsNotInTheFeedAgain() {
    turn(PROJECT, true);
    for (int attempt = 0; attempt < 2; attempt++) {
      var draft = world.author.draft(BOARD, "k", OptionalLong.empty());
      var stored = (Outcome.Stored) world.publish(replica, List.of(draft)).getFirst();
      assertEquals(1, stored.cursor().seq());
    }
    world.publish(replica, List.of(world.author.draft(BOARD, null, OptionalLong.of(9))));

    assertEquals(1, eventsIn(PROJECT));
  }

  @Test
  void turningAFeedOnAgainChangesNothingAndGivesItsHead() {
    turn(PROJECT, true);
    world.publish(replica, BOARD);

    var again = (Outcome.Stored) turn(PROJECT, true).get(Feed.partNumberOf(BOARD));

    assertTrue(again.duplicate());
    assertEquals(Feed.RANGE + 1, again.cursor().seq());
  }

  @Test
  void aReaderIsToldOfWhatItMissedWhileTheFeedWasOff() {
    turn(PROJECT, true);
    var reader = world.view(PROJECT.parts(), List.of(replica));
    world.runUntil("it reads", reader::hasEverything);

    reader.resets.clear();
    turn(PROJECT, false);
    world.publish(replica, BOARD);
    world.runUntil("it is told that the feed is off", reader::hasEverything);
    assertEquals(List.of(), reader.topicsOn(replica.process));

    turn(PROJECT, true);
    world.runUntil("it reads again", reader::hasEverything);
    assertEquals(Feed.PARTS, reader.resets.size());
  }

  @Test
  void theBatchThatSwitchesAPartHasNoEventOfIt() {
    turn(PROJECT, true);
    var part = PROJECT.part(Feed.partNumberOf(BOARD));
    for (boolean isOn : new boolean[] {false, true}) {
      var drafts =
          List.of(
              world.author.draft(BOARD),
              Draft.switching(part, isOn, isOn ? 3 : 2),
              world.author.draft(BOARD));
      world.publish(replica, drafts).forEach(it -> assertInstanceOf(Outcome.Stored.class, it));
    }

    assertEquals(3 * Feed.RANGE, world.judge.head(part));
  }

  @Test
  void aFeedCanBeTurnedOn128Times() {
    var part = PROJECT.part(0);
    var switches =
        IntStream.range(0, 257).mapToObj(i -> Draft.switching(part, i % 2 == 0, i + 1)).toList();

    var outcomes = world.publish(replica, switches);

    assertInstanceOf(Outcome.Stored.class, outcomes.get(255));
    assertInstanceOf(Outcome.WrongSeq.class, outcomes.getLast());
    assertFalse(Feed.isOnAt(world.judge.head(part)));
  }

  @Test
  void labelsNeverMakeABatchTooLargeForItsEntry() {
    turn(PROJECT, true);
    turn(HOME, true);
    var longest = topic("lisbon/acme/" + "x".repeat(243));
    var leader = world.leaders(longest.lane(world.topology)).getFirst();
    var outcomes = new ArrayList<Outcome>();
    // What compresses well makes the next batch as large as any may be.
    byte[] blank = " ".repeat(200_000).getBytes(UTF_8);
    world.publish(leader, List.of(new Draft(longest, blank, null, OptionalLong.empty())));
    for (int request = 0; request < 14; request++) {
      var small = IntStream.range(0, 1000).mapToObj(_ -> world.author.draft(longest)).toList();
      world.author.publish(leader, small, outcomes::addAll);
    }
    var large = IntStream.range(0, 16).mapToObj(_ -> world.author.noise(longest, 256 << 10));
    world.author.publish(leader, large.toList(), outcomes::addAll);
    world.runFor(Duration.ofSeconds(6)).settle();

    assertEquals(14_016, outcomes.size());
    assertEquals(
        1 + outcomes.stream().filter(Outcome.Stored.class::isInstance).count(), eventsIn(PROJECT));
  }

  private List<Outcome> turn(Feed feed, boolean isOn) {
    var outcomes = new ArrayList<Outcome>();
    world.runUntil("feeds are allowed", replica.process::hasFeeds);
    Indexers.turn(feed, isOn, replica, outcomes::addAll);
    world.runUntil("it is answered", () -> !outcomes.isEmpty());
    outcomes.forEach(it -> assertInstanceOf(Outcome.Stored.class, it));
    return outcomes;
  }

  private long eventsIn(Feed feed) {
    return feed.parts().stream().mapToLong(part -> world.judge.head(part) - Feed.RANGE).sum();
  }

  private static Topic topic(String name) {
    return Topic.parse(name).orElseThrow();
  }
}
