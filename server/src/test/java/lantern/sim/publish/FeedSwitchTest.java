package lantern.sim.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import lantern.base.admission.Draft;
import lantern.base.admission.FeedSwitch;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.topic.Feed;
import lantern.sim.Indexers;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After the last call that succeeded, all of a feed's parts are as it asked, and stay so. */
class FeedSwitchTest {
  private static final Feed FEED = new Feed("lisbon/acme");

  @AutoClose private final World world = World.running(Settings.of(3), 1);
  private final Machine replica = world.machines.getFirst();

  @BeforeEach
  void feedsAreAllowed() {
    world.runFor(Duration.ofSeconds(10)).settle();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aCallThatArrivesLateUndoesNothing(boolean wanted, boolean wasRepeated) {
    assertTrue(turn(FEED, wanted));
    var late = new ArrayList<Draft>();
    PublishService losing =
        (drafts, askedAtNanos, answer) -> {
          if (drafts.getFirst().topic().isPart()) late.addAll(drafts);
          else Indexers.door(replica).publish(drafts, askedAtNanos, answer);
        };
    new FeedSwitch(FEED, !wanted).start(losing, () -> 0, _ -> {});
    world.runUntil("its drafts are on their way", () -> !late.isEmpty());
    if (wasRepeated) assertTrue(turn(FEED, !wanted));
    assertTrue(turn(FEED, wanted));

    world.publish(replica, late);

    assertEquals(Set.of(wanted), states(FEED));
  }

  @Test
  void oppositeCallsLeaveAllPartsAsOneThatSucceededAsked() {
    for (int round = 0; round < 30; round++) {
      var feed = new Feed("lisbon/project" + round);
      var on = start(feed, true, world.machines.get(round % 3));
      var off = start(feed, false, world.machines.get((round + 1) % 3));
      world.runUntil("both are answered", () -> !on.isEmpty() && !off.isEmpty());

      assertEquals(1, states(feed).size());
      assertTrue(succeeded(states(feed).contains(true) ? on : off));
    }
  }

  @Test
  void callsThatAgreeAllSucceed() {
    var calls = world.machines.stream().map(via -> start(FEED, true, via)).toList();
    world.runUntil("all are answered", () -> calls.stream().noneMatch(List::isEmpty));

    calls.forEach(call -> assertTrue(succeeded(call)));
    FEED.parts().forEach(part -> assertEquals(Feed.RANGE, world.judge.head(part)));
  }

  @Test
  void aRepeatIsObeyedThoughAPartHasATicketThatItsHomeHasForgotten() {
    world.publish(replica, List.of(Draft.switching(FEED.part(3), true, 1000)));

    assertFalse(turn(FEED, false));
    assertTrue(turn(FEED, false));
    assertEquals(Set.of(false), states(FEED));
  }

  @Test
  void theTicketsJourneyIsNotTakenFromThePartsTime() {
    var askedAt = new ArrayList<Long>();
    PublishService timed =
        (drafts, askedAtNanos, answer) -> {
          askedAt.add(askedAtNanos - world.time.nowNanos());
          Indexers.door(replica).publish(drafts, askedAtNanos, answer);
        };
    new FeedSwitch(FEED, true).start(timed, world.time::nowNanos, _ -> {});
    world.runFor(Duration.ofSeconds(1));

    assertEquals(List.of(0L, 0L), askedAt);
  }

  private List<Outcome> start(Feed feed, boolean isOn, Machine via) {
    var outcomes = new ArrayList<Outcome>();
    Indexers.turn(feed, isOn, via, outcomes::addAll);
    return outcomes;
  }

  private boolean turn(Feed feed, boolean isOn) {
    var outcomes = start(feed, isOn, replica);
    world.runUntil("it is answered", () -> !outcomes.isEmpty());
    return succeeded(outcomes);
  }

  private static boolean succeeded(List<Outcome> outcomes) {
    return outcomes.stream().allMatch(Outcome.Stored.class::isInstance);
  }

  private Set<Boolean> states(Feed feed) {
    return feed.parts().stream()
        .map(part -> Feed.isOnAt(world.judge.head(part)))
        .collect(Collectors.toSet());
  }
}
