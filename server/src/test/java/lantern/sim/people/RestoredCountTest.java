package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import lantern.KnownBug;
import lantern.base.topic.Topic;
import lantern.edge.revocation.Revocation;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A restored home revokes a token, while a far process still has the lost history's notices. */
class RestoredCountTest {
  @AutoClose private final World world = World.running(Settings.of(1, 4).inColumns(), 1);

  @Test
  void aHomeThatHasSentFewerNoticesThanAProcessHoldsProvesNothing() {
    play(2);
  }

  @Test
  @KnownBug("notice-count-spans-a-restore")
  void anEqualCountFromAnotherHistoryProvesNothing() {
    play(1);
  }

  private void play(int lostNotices) {
    var revoker = new Revoker(world);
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
    for (int i = 0; i < lostNotices; i++) revoker.insist(home, Revocation.ofToken("t" + i), homes);

    world.runFor(ofSeconds(3)).cut(keepers, List.of(home));
    world.judge.excuseLoss(home.region);
    home.restore(backup).start();
    revoker.insist(home, Revocation.ofToken("9f"), homes);
    world.runFor(ofSeconds(8));
    holder.homesWritten.clear();
    world.runFor(ofSeconds(10));
    assertFalse(holder.homesWritten.contains(home.region));
  }
}
