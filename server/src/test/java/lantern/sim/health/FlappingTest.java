package lantern.sim.health;

import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.health.HealthTest.duties;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Supplier;
import lantern.replication.health.Stall;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One replica of three is away for 3 s and back for 5, again and again. */
class FlappingTest {
  private final Feeds feeds = new Feeds(Settings.of(1, 3).withLanes(4)).load(2_000);
  @AutoClose private final World world = feeds.world;
  private final List<Machine> region = world.in(VIRGINIA);
  private final Machine faulty = region.getFirst();
  private final List<Machine> sound = region.subList(1, 3);

  @Test
  void oneWithAFaultyCableHasNoDutyAfterItsThirdFallUntilItHasBeenSteady() {
    assertItEarnsItsDutiesBack(() -> world.cut(List.of(faulty), sound));
  }

  @Test
  void norHasOneThatKeepsCrashing() {
    assertItEarnsItsDutiesBack(
        () -> {
          faulty.kill();
          return faulty::start;
        });
  }

  private void assertItEarnsItsDutiesBack(Supplier<Runnable> fault) {
    for (int fall = 1; fall <= 5; fall++) {
      Runnable mend = fault.get();
      feeds.run(3);
      mend.run();
      feeds.run(5);
      assertEquals(fall < 3, duties(faulty) > 0, "after fall " + fall);
      sound.forEach(it -> assertFalse(it.process.replica.isSick()));
    }
    assertEquals(Stall.UNSTEADY, faulty.process.report().sickness());
    assertTrue(faulty.process.isReady());

    feeds.run(20);
    assertEquals(0, duties(faulty));
    feeds.run(15);
    assertTrue(duties(faulty) >= 2);
  }

  @Test
  void aRegionThatKeepsFallingApartBlamesNobody() {
    for (int fall = 1; fall <= 5; fall++) {
      Runnable mendFirst = world.cut(List.of(faulty), sound);
      Runnable mendRest = world.cut(sound.subList(0, 1), sound.subList(1, 2));
      feeds.run(3);
      mendFirst.run();
      mendRest.run();
      feeds.run(5);
    }
    var leaving = sound.getFirst();
    HealthTest.stutter(List.of(leaving), 300, 1500, 1);

    assertEquals(
        List.of(leaving), region.stream().filter(it -> it.process.replica.isSick()).toList());
  }
}
