package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import lantern.base.revoked.Revocation;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica's copy of a home stands still, so it fetches that home's notices by a neighbour. */
class FetchedNoticesTest {
  private static final int USERS = 10;

  @AutoClose private final World world = new World(Settings.of(1, 4).inColumns(), 1);
  private final Revoker revoker = new Revoker(world);

  @Test
  void theyKeepTheirTokensOut() {
    play();
  }

  @Test
  void soDoThoseThatItsTableHasDropped() {
    revoker.recentBytes = 200;
    play();
  }

  private void play() {
    var home = world.settle().in(0).getFirst();
    var topology = world.topology;
    var far = topology.regions().getLast();
    var lane = Revocation.noticesOf(home.region).lane(topology);
    var column = topology.columns(far).get(topology.columnIndex(far, lane));
    var keepers =
        world.in(far).stream().filter(it -> topology.presumedColumn(it.id).equals(column)).toList();
    var stale = List.of(keepers.getFirst());
    var good = revoker.hold(token("bo", null, 1000), stale);
    world.runFor(ofSeconds(10)).cut(keepers, List.of(home));
    // With no majority, its own home copies none of the revocations.
    keepers.getLast().kill();
    world.in(far).stream().filter(it -> !keepers.contains(it)).findFirst().orElseThrow().kill();
    world.runFor(ofSeconds(10));
    for (int i = 0; i < USERS; i++)
      revoker.insist(home, Revocation.ofUser("u" + i, 2000), List.of(home.region));
    world.runFor(ofSeconds(10));
    var revoked =
        IntStream.range(0, USERS)
            .mapToObj(i -> revoker.hold(token("u" + i, null, 1000), stale))
            .toList();
    world.runFor(ofSeconds(10));
    assertTrue(good.homesWritten.contains(home.region));
    assertFalse(revoked.stream().anyMatch(it -> it.homesWritten.contains(home.region)));
  }
}
