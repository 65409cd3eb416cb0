package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.function.Consumer;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Topic;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A restored home revokes a token, while a far process still has the lost history's notices. */
class RestoredCountTest {
  @AutoClose private final World world = new World(Settings.of(1, 4).inColumns(), 1);

  @Test
  void aHomeThatHasSentFewerNoticesThanAProcessHoldsProvesNothing() {
    play(2);
  }

  @Test
  void anEqualCountFromAnotherHistoryProvesNothing() {
    play(1);
  }

  /**
   * The other home's stronger revocation keeps it from copying the weaker, and giving that back.
   */
  @Test
  void anEqualCountProvesNothingThoughTheHomeHasCopiedWhatItLost() {
    play(
        revoker -> {
          for (var home : world.topology.regions().reversed()) {
            int before = 5 + world.topology.regions().indexOf(home);
            revoker.insist(
                world.in(home).getFirst(), Revocation.ofUser("u", before), List.of(home));
          }
        });
  }

  private void play(int lostNotices) {
    var home = world.in(0).getFirst();
    play(
        revoker -> {
          for (int i = 0; i < lostNotices; i++)
            revoker.insist(home, Revocation.ofToken("t" + i), List.of(home.region));
        });
  }

  private void play(Consumer<Revoker> sendLostNotices) {
    var revoker = new Revoker(world.settle());
    var home = world.in(0).getFirst();
    var homes = List.of(home.region);
    var topology = world.topology;
    var far = topology.regions().getLast();
    var lane = Topic.hidden(home.region.name(), "revoked").orElseThrow().lane(topology);
    var column = topology.columns(far).get(topology.columnIndex(far, lane));
    var keepers =
        world.in(far).stream().filter(it -> topology.presumedColumn(it.id).equals(column)).toList();
    var backup = home.snapshot();
    var holder = revoker.hold(token(null, "9f", 1000), keepers);
    // Their own home may copy the revocation in time, so this one shows what they take for proof.
    var unproven = revoker.hold(token(null, "a0", 1000), keepers);
    sendLostNotices.accept(revoker);

    world.runFor(ofSeconds(3)).cut(keepers, List.of(home));
    world.judge.excuseLoss(home.region);
    home.restore(backup).start();
    revoker.insist(home, Revocation.ofToken("9f"), homes);
    world.runFor(ofSeconds(8));
    holder.homesWritten.clear();
    unproven.homesWritten.clear();
    world.runFor(ofSeconds(10));
    assertFalse(holder.homesWritten.contains(home.region));
    assertFalse(unproven.homesWritten.contains(home.region));
  }
}
