package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.sim.Auditor;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A home of one loses its oldest segments, and the other region has some of them or none. */
class LostStartTest {
  private static final Duration MAX_HOLD = ofSeconds(100);

  private World world;
  private Machine home;
  private Machine far;

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "70, true", "80, false"})
  void itGoesOnAndKeepsAllThatItThenAcknowledges(int secondsReceived, boolean farReturns) {
    for (boolean restarts : List.of(false, true)) {
      for (int retentionSeconds : List.of(20, 60)) {
        var last = loseTheStart(secondsReceived, retentionSeconds);
        if (farReturns) far.start();
        home.start();
        if (restarts) world.runFor(ofSeconds(4)).machines.getFirst().kill().start();
        world.runFor(ofSeconds(20).plus(farReturns ? Duration.ZERO : MAX_HOLD));

        var next = write(1);
        boolean isCheckpointed = secondsReceived >= 70 && retentionSeconds == 20;
        if (isCheckpointed) assertEquals(new Cursor(last.epoch(), last.seq() + 1), next);
        home.cutPower().start();
        if (!farReturns) far.start();
        world.runFor(ofSeconds(20));
        assertEquals(new Cursor(next.epoch(), next.seq() + 1), write(1));
        world.settle();
        world.close();
      }
    }
  }

  @Test
  void itWaitsForARegionThatIsAway() {
    begin(600, 1);
    var last = write(80);
    far.kill();
    loseAllButFourSegments();

    home.start();
    world.runFor(ofSeconds(40));

    assertNothingIsLostAfter(last);
  }

  @Test
  void anOrderToShortenTheHoldEndsThatWait() {
    begin(600, 1);
    var files = new ConfigFiles(world);
    var shorter = files.listing(world.machines, Duration.ofMinutes(10));
    world.machines.forEach(
        it -> files.start(it.kill(), files.holding(shorter, Duration.ofHours(1))));
    world.settle();
    write(80);
    far.kill();
    loseAllButFourSegments();
    world.judge.historyIsLost = true;
    files.start(home, shorter);
    var log =
        world.runFor(MAX_HOLD.plusSeconds(20)).machines.getFirst().process.lanes.getFirst().log();
    assertTrue(log.afterGap() > 0);
    files.apply(shorter);
    world.runUntil("it gives the events up", () -> log.afterGap() == 0);
    world.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60})
  void itFetchesWhatIsLeftInARegionThatHasTrimmedFurther(int retentionSeconds) {
    begin(retentionSeconds, 1);
    var last = write(retentionSeconds + 30);
    far.process.lanes.getFirst().trimExpired(Long.MAX_VALUE);
    assertTrue(firstPositionOn(far) > firstPositionOn(home));

    lose(segments -> segments.subList(0, segments.size() - 1));

    assertNothingIsLostAfter(last);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterGapThatNobodyCanFillDoesNotStopItForEver(boolean losesTheStartToo) {
    begin(600, 1);
    far.kill();
    write(140);
    lose(segments -> List.of(segments.get(losesTheStartToo ? 0 : 1), segments.get(2)));
    world.judge.historyIsLost = true;

    world.settle();

    write(1);
  }

  @Test
  void damageInAStartThatWasFetchedAgainIsNoLostStart() {
    begin(600, 1);
    write(80);
    loseAllButFourSegments();
    var last = writeOnceSettled();
    far.kill();
    var volume = home.kill().disk.volume;
    String oldest = segmentsOn(home).getFirst();
    volume.replace(oldest, new byte[volume.bytesOf(oldest).length]);

    home.start();
    world.runFor(ofSeconds(1));
    home.process.lanes.getFirst().log().read(1, 0);
    world.runFor(MAX_HOLD.plusSeconds(20));

    assertEquals(1, firstPositionOn(home));
    assertNothingIsLostAfter(last);
  }

  private void assertNothingIsLostAfter(Cursor last) {
    assertEquals(last.epoch(), writeOnceSettled().epoch());
    Auditor.readEverything(world);
    world.close();
  }

  private Cursor writeOnceSettled() {
    world.settle();
    return write(1);
  }

  private static long firstPositionOn(Machine machine) {
    return machine.process.lanes.getFirst().log().firstPosition();
  }

  private void begin(int retentionSeconds, long seed) {
    var settings =
        Settings.of(1, 1).withLanes(1).withRetention(ofSeconds(retentionSeconds), MAX_HOLD);
    world = World.running(settings, seed);
    home = world.machines.getFirst();
    far = world.machines.getLast();
    world.author.fields = 2_000;
  }

  /** Returns the last cursor, and leaves both machines stopped. */
  private Cursor loseTheStart(int secondsReceived, int retentionSeconds) {
    begin(retentionSeconds, secondsReceived + retentionSeconds);
    write(30 + secondsReceived);
    far.kill();
    var last = write(81 - secondsReceived);
    loseAllButFourSegments();
    world.judge.historyIsLost = true;
    return last;
  }

  private void loseAllButFourSegments() {
    lose(segments -> segments.subList(0, segments.size() - 4));
  }

  private void lose(UnaryOperator<List<String>> ofSegments) {
    var volume = home.kill().disk.volume;
    ofSegments.apply(segmentsOn(home)).forEach(volume::unlink);
    home.wasHarmed = true;
  }

  /** Those of the first lane, oldest first. */
  static List<String> segmentsOn(Machine machine) {
    return machine.disk.volume.paths().stream()
        .filter(file -> file.startsWith("lanes/lisbon.0.") && file.endsWith(".log"))
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  private Cursor write(int seconds) {
    for (int i = 1; ; i++) {
      var outcome = world.publish(home, world.topics.getFirst());
      world.runFor(ofSeconds(1));
      var stored = assertInstanceOf(Outcome.Stored.class, outcome);
      if (i == seconds) return stored.cursor();
    }
  }
}
