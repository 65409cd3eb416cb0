package lantern.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.Comparator;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A home of one loses its oldest segments, and the other region has some of them or none. */
class LostStartTest {
  private World world;
  private Machine home;

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "70, true", "80, false"})
  void itGoesOnAndKeepsAllThatItThenAcknowledges(int secondsReceived, boolean farReturns) {
    for (boolean restarts : List.of(false, true)) {
      for (int retentionSeconds : List.of(20, 60)) {
        var last = loseTheStart(secondsReceived, retentionSeconds);
        var far = world.machines.getLast();
        if (farReturns) far.start();
        home.start();
        if (restarts) world.runFor(ofSeconds(4)).machines.getFirst().kill().start();
        world.runFor(ofSeconds(20));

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

  /** Returns the last cursor, and leaves both machines stopped. */
  private Cursor loseTheStart(int secondsReceived, int retentionSeconds) {
    var settings =
        Settings.of(1, 1).withLanes(1).withRetention(ofSeconds(retentionSeconds), ofMinutes(30));
    world = World.running(settings, secondsReceived + retentionSeconds);
    home = world.machines.getFirst();
    world.author.fields = 2_000;
    write(30 + secondsReceived);
    world.machines.getLast().kill();
    var last = write(81 - secondsReceived);
    loseAllButFourSegments();
    world.judge.historyIsLost = true;
    return last;
  }

  private void loseAllButFourSegments() {
    var volume = home.kill().disk.volume;
    var segments =
        volume.paths().stream()
            .filter(file -> file.startsWith("lanes/lisbon.0.") && file.endsWith(".log"))
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .toList();
    segments.subList(0, segments.size() - 4).forEach(volume::unlink);
    home.wasHarmed = true;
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
