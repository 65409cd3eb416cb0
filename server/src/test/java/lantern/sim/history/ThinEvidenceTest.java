package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import lantern.base.log.Entry;
import lantern.base.seal.Seal;
import lantern.base.topic.Epoch;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.SealBearer;
import lantern.sim.SealTraffic;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A whole home goes back to snapshots, and the one seal that proves it is shown only once. */
class ThinEvidenceTest {
  @AutoClose private World world;
  private List<Machine> home;
  private List<Machine.Snapshot> snapshots;
  private List<Epoch> rolledBack;

  private void begin(Integer... replicas) {
    world = SealTraffic.takeSeals(new World(Settings.of(replicas), 1)).settle();
    world.judge.historyIsLost = true;
    home = world.in(0);
  }

  @Test
  void aSealThatShowsALossInOnlySomeLanesEndsTheEpochOfAll() {
    begin(3);
    var witness = witnessFromBothSidesOfTheSnapshots();
    goBack();

    witness.show(home.getFirst());

    assertEveryEpochEndsOnce();
  }

  @Test
  void evenIfThePowerFailsAsSoonAsTheFirstLaneHasEndedIts() {
    begin(3);
    var witness = witnessFromBothSidesOfTheSnapshots();
    goBack();

    witness.show(home.getFirst());
    for (int millis = 0; millis < 5_000 && epochs().equals(rolledBack); millis++) {
      world.runFor(ofMillis(1));
    }
    home.forEach(Machine::cutPower);
    world.settle();

    assertEveryEpochEndsOnce();
  }

  @Test
  void aWitnessCountsThoughAnotherBackendWithItsTokenHasJustShownAHarmlessSeal() {
    begin(3);
    var quiet = backendAt(home.getFirst());
    var witness = witnessFromAfterTheSnapshots(home.getFirst());
    goBack();

    quiet.show(home.getFirst());
    witness.show(home.getFirst());

    assertEveryEpochEndsOnce();
  }

  @Test
  void andThoughTheQuestionThatCarriesItsSealIsLost() {
    begin(3, 1);
    var abroad = world.in(1).getFirst();
    var witness = witnessFromAfterTheSnapshots(abroad);
    goBack();

    witness.show(abroad);
    world.runFor(ofMillis(20));
    home.forEach(Machine::kill);
    world.settle();

    assertEveryEpochEndsOnce();
  }

  private SealBearer backendAt(Host host) {
    var bearer = new SealBearer(world, home.getFirst().region);
    bearer.user = "backend";
    return bearer.exchangeAt(host);
  }

  private SealBearer witnessFromAfterTheSnapshots(Host host) {
    takeSnapshots();
    world.runFor(ofSeconds(5));
    return backendAt(host);
  }

  /** A lane's clock stops at its last entry while its home is down. */
  private void putOneLanesClockAhead() {
    for (int i = 0; i < 12; i++) {
      world.runFor(ofMillis(1_000 + 37 * i));
      world.publish(home.getFirst(), world.topics.getFirst());
      home.forEach(Machine::kill);
      world.settle();
    }
  }

  private SealBearer witnessFromBothSidesOfTheSnapshots() {
    putOneLanesClockAhead();
    var witness = backendAt(home.getFirst());
    for (int attempt = 0; attempt < 40; attempt++) {
      world.runFor(ofMillis(150L * attempt));
      takeSnapshots();
      var saved = newestEntries();
      // The snapshots may also hold the one entry that was in flight.
      while (entriesPast(saved, witness.exchangeAt(home.getFirst()).seal).getMax() <= 1) {
        world.runFor(ofMillis(100));
      }
      if (entriesPast(saved, witness.seal).getMin() <= 0) return witness;
    }
    throw new IllegalStateException("no seal had entries from both sides of the snapshots");
  }

  private static LongSummaryStatistics entriesPast(List<Entry> saved, Seal seal) {
    return IntStream.range(0, saved.size())
        .mapToLong(lane -> seal.entries().get(lane).position() - saved.get(lane).position())
        .summaryStatistics();
  }

  private void takeSnapshots() {
    snapshots = world.machines.stream().map(Machine::snapshot).toList();
  }

  private void goBack() {
    rolledBack = epochs();
    world.machines.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));
    world.settle().runFor(ofSeconds(1));
    assertEquals(rolledBack, epochs());
  }

  private void assertEveryEpochEndsOnce() {
    world.runFor(ofSeconds(10));
    assertEquals(List.of(), epochs().stream().filter(rolledBack::contains).toList());
    assertEquals(rolledBack.size(), world.counts.get("epochs ended by a witness"));
  }

  private List<Epoch> epochs() {
    return newestEntries().stream().map(Entry::epoch).toList();
  }

  private List<Entry> newestEntries() {
    var machine = home.getFirst();
    return world.topology.lanes().stream()
        .filter(lane -> lane.home().equals(machine.region))
        .map(machine.logs::get)
        .map(log -> log.recent(log.committedThrough()).orElseThrow())
        .toList();
  }
}
