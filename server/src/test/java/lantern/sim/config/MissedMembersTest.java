package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import java.util.List;
import lantern.base.config.Config;
import lantern.node.replica.Controls.Change;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A region is cut off while another home's voters change, so its copy shows the former ones. */
class MissedMembersTest {
  @AutoClose private final World world = new World(Settings.of(3, 1), 1);
  private final ConfigFiles files = new ConfigFiles(world);
  private final List<Machine> home = world.in(0);
  private final Machine far = world.machines.getLast();
  private final List<Machine> left = List.of(home.getFirst(), far);
  private final Config last = files.listing(left, ofMinutes(10));

  @Test
  void aRegionThatWasCutOffWhileAHomeShrankIsFedAgain() {
    var heal = shrinkDuringACut();
    give(left, last);
    heal.run();
    world.requireProgress(left);
  }

  @Test
  void soIsOneThatGetsTheFileOnlyAfterTheCut() {
    var heal = shrinkDuringACut();
    give(List.of(home.getFirst()), last);
    heal.run();
    world.runFor(ofSeconds(20));
    give(left, last);
    world.requireProgress(left);
  }

  @Test
  void soIsOneThatMissedAWholeMove() {
    var from = home.getLast();
    var to = home.getFirst();
    var heal = startAndCut(List.of(from, far));
    var both = files.listing(List.of(from, to, far), ofMinutes(10));
    give(List.of(from), both);
    files.start(to, both);
    change(new Change.Add(to.id), to, true);
    remove(from);
    give(List.of(to), last);
    heal.run();
    give(left, last);
    world.requireProgress(left);
  }

  private Runnable shrinkDuringACut() {
    var heal = startAndCut(world.machines);
    home.subList(1, 3).forEach(this::remove);
    return heal;
  }

  private Runnable startAndCut(List<Machine> listed) {
    listed.forEach(it -> files.start(it, files.listing(listed, ofMinutes(10))));
    world.requireProgress(listed);
    return world.isolate(List.of(far));
  }

  private void remove(Machine machine) {
    change(new Change.Remove(machine.id), machine, false);
    machine.kill();
  }

  private void change(Change change, Machine machine, boolean votes) {
    world.runUntil(
        "the voters change",
        () -> {
          home.stream().filter(Machine::isUp).forEach(it -> it.process.change(change));
          world.runFor(ofSeconds(1));
          return home.getFirst().process.report().groups().stream()
              .allMatch(
                  it ->
                      it.confirmed()
                          && !it.isChanging()
                          && it.voters().contains(machine.id) == votes);
        });
  }

  private void give(List<Machine> machines, Config file) {
    machines.forEach(it -> files.give(it, () -> file));
    world.runFor(ofSeconds(8));
  }
}
