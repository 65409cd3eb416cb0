package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Locale;
import java.util.Map;
import lantern.sim.Machine;

/** The scenes: which hosts are starved, and how. */
@SuppressWarnings("ImmutableEnumChecker")
public enum Noise {
  CALM(RegionShape.SIXTEEN, 0, false),

  // Busy loops share the victims' cores, as bench/machines starves a real host.
  QUARTER(RegionShape.SIXTEEN, 4, false),
  HALF(RegionShape.SIXTEEN, 8, false),
  WANDER(RegionShape.SIXTEEN, 4, true),

  // The victims are stopped again and again, which leaves them far less.
  QUARTER_STOPPED(RegionShape.SIXTEEN, 4, false, 0.85, 0.85, 0.85, 0.85),
  EIGHT_QUARTER(RegionShape.EIGHT, 2, false, 0.75, 0.75),
  EIGHT_HALF(RegionShape.EIGHT, 4, false, 0.75, 0.75, 0.6, 0.6),
  EIGHT_WANDER(RegionShape.EIGHT, 2, true, 0.7, 0.7);

  static final int WANDERS_AFTER_SECONDS = 9;

  private static final int SECONDS = Integer.getInteger("noiseSeconds", 30);

  /** Real hosts had three, and kept 0.8 core of their 1.07. It takes four to leave that here. */
  private static final int RIVALS_FOR_EACH_CORE = Integer.getInteger("rivals", 4);

  private static final long SHORTEST_STOP_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_STOP_NANOS = MILLISECONDS.toNanos(100);

  final RegionShape shape;
  final int victims;
  final boolean wanders;

  /** Of each victim's time. With none, they have rivals. */
  private final double[] stoppedShares;

  Noise(RegionShape shape, int victims, boolean wanders, double... stoppedShares) {
    this.shape = shape;
    this.victims = victims;
    this.wanders = wanders;
    this.stoppedShares = stoppedShares;
  }

  public static Noise named(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  /** Throws if any judge finds a promise broken. */
  public NoiseReport play(int seconds, int scale, long seed) {
    return NoisyRun.play(this, seconds, scale, seed);
  }

  /** Plays the scene, prints its report, and requires calm after the noise. */
  public Map<String, Long> figures(long seed) {
    var report = play(SECONDS, Integer.getInteger("scale", shape.scale()), seed);
    System.out.println("seed " + seed + ", " + this + "\n" + report);
    report.requireCalmAround();
    return Map.of("ms of p99 in the worst 5 s", report.worstP99Millis());
  }

  /** Starves that host until the result is run. */
  Runnable begin(Machine host, int victim) {
    if (stoppedShares.length > 0) return new Stutter(host, stoppedShares[victim]).begin();
    host.processor.setRivals(RIVALS_FOR_EACH_CORE * host.processor.cores());
    return () -> host.processor.setRivals(0);
  }

  private static final class Stutter {
    private final Machine host;
    private final double stoppedShare;
    private boolean isOver;

    Stutter(Machine host, double stoppedShare) {
      this.host = host;
      this.stoppedShare = stoppedShare;
    }

    Runnable begin() {
      stop();
      return () -> isOver = true;
    }

    private void stop() {
      if (isOver) return;
      var process = host.process;
      process.pause();
      long stoppedNanos = drawNanos();
      long runningNanos = (long) (drawNanos() * (1 - stoppedShare) / stoppedShare);
      host.world.time.after(stoppedNanos, process::resume);
      host.world.time.after(stoppedNanos + runningNanos, this::stop);
    }

    private long drawNanos() {
      return host.world.random.nextLong(SHORTEST_STOP_NANOS, LONGEST_STOP_NANOS);
    }
  }
}
