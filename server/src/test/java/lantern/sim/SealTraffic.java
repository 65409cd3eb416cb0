package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import lantern.base.seal.SealedEntry;

/**
 * Has a world's clients carry seals. Each home gets a busy publisher, one that calls seldom, and
 * one that takes a seal early and returns only at the end. The busy one also forges.
 */
public final class SealTraffic {
  private final World world;
  private final List<SealBearer> bearers = new ArrayList<>();

  /** Call it before any machine starts. */
  public SealTraffic(World world) {
    this.world = world;
    takeSeals(world);
    for (var home : world.topology.regions()) {
      var busy = new SealBearer(world, home);
      var seldom = new SealBearer(world, home);
      var absent = new SealBearer(world, home);
      bearers.addAll(List.of(busy, seldom, absent));
      repeat(500, () -> busy.show(anyHost()));
      repeat(5_000, () -> busy.forge(anyHost(), this::falsified));
      repeat(10_000, () -> seldom.show(anyHost()));
      repeat(
          2_000,
          () -> {
            if (absent.seal == null) absent.show(anyHost());
          });
    }
  }

  /** Viewers take seals from now on, and all are judged. Call it before any machine starts. */
  public static World takeSeals(World world) {
    world.sealJudge.isOn = true;
    return world;
  }

  /** With no fault left in force, every seal must be cleared, or its epoch must end. */
  public void requireAllExchanged() {
    bearers.forEach(bearer -> bearer.exchangeAt(anyHost()));
    world.runUntil(
        "every viewer's seals are exchanged",
        () -> world.viewers.stream().allMatch(Viewer::hasExchangedSeals));
  }

  private SealedEntry falsified(SealedEntry real) {
    long position = real.position() + (world.random.nextBoolean() ? 100_000 : 0);
    return new SealedEntry(real.epoch(), position, real.term(), real.chain() + 1, real.former());
  }

  private Host anyHost() {
    return world.any(world.hosts());
  }

  private void repeat(int meanGapMillis, Runnable step) {
    world.time.after(
        MILLISECONDS.toNanos(world.random.nextInt(2 * meanGapMillis)),
        () -> {
          step.run();
          repeat(meanGapMillis, step);
        });
  }
}
