package lantern.sim;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import lantern.base.cluster.Layout;
import lantern.replication.consensus.Retention;

/**
 * The shape of a world.
 *
 * @param replicas how many each region has
 * @param tinyDisks segments, caches and backlogs hold only a few entries
 * @param steadyClocks no monotonic clock jumps, so promises about time can be checked too
 */
public record Settings(
    List<Integer> replicas,
    int lanesPerHome,
    Retention.Policy retention,
    boolean tinyDisks,
    boolean steadyClocks,
    boolean changesVoters,
    Layout layout) {
  static final List<String> REGIONS = List.of("lisbon", "virginia", "oregon", "mumbai", "sydney");

  private static final Duration LONG = Duration.ofMinutes(30);

  public Settings(
      List<Integer> replicas,
      int lanesPerHome,
      Retention.Policy retention,
      boolean tinyDisks,
      boolean steadyClocks,
      boolean changesVoters) {
    this(replicas, lanesPerHome, retention, tinyDisks, steadyClocks, changesVoters, Layout.DEFAULT);
  }

  /** Default settings, with regions of these sizes. */
  public static Settings of(Integer... replicas) {
    return new Settings(
        List.of(replicas),
        2,
        new Retention.Policy(Duration.ofMinutes(10), LONG),
        false,
        true,
        false);
  }

  /** One to five regions of 1, 2, 3 or 5 replicas. */
  static Settings draw(RandomGenerator random) {
    int[] sizes = {1, 2, 3, 3, 3, 5, 5};
    int regions = new int[] {1, 1, 1, 2, 2, 3, 3, 5}[random.nextInt(8)];
    return draw(
        Stream.generate(() -> sizes[random.nextInt(sizes.length)]).limit(regions).toList(), random);
  }

  /** Two or three regions of 2 to 5, which share out their work as large ones do. */
  static Settings drawInColumns(RandomGenerator random) {
    var replicas = random.ints(random.nextInt(2, 4), 2, 6).boxed().toList();
    return draw(replicas, random)
        .withLanes(new int[] {4, 1, 2, 2}[random.nextInt(4)])
        .inColumns()
        .passingOn(random.nextInt(1, 3));
  }

  static Settings draw(List<Integer> replicas, RandomGenerator random) {
    var retention =
        random.nextBoolean() ? Duration.ofSeconds(random.nextInt(2, 12)) : Duration.ofMinutes(10);
    var maxHold = random.nextInt(5) == 0 ? Duration.ofSeconds(6) : LONG;
    return new Settings(
            replicas,
            lanesFor(replicas, random),
            new Retention.Policy(retention, maxHold),
            random.nextInt(3) != 0,
            random.nextInt(10) != 0,
            random.nextInt(5) == 0)
        .overlappingIfTiny();
  }

  /**
   * All 8 lanes are as much work as 8 worlds, so the larger a world, the more seldom it has them.
   */
  private static int lanesFor(List<Integer> replicas, RandomGenerator random) {
    int copiesOfALane = replicas.stream().mapToInt(count -> count).sum();
    if (random.nextInt(2 + copiesOfALane * replicas.size() / 2) == 0) return 8;
    return random.nextInt(4) == 0 ? 2 : 1;
  }

  public Settings withRetention(Duration retention, Duration maxHold) {
    return new Settings(
        replicas,
        lanesPerHome,
        new Retention.Policy(retention, maxHold),
        tinyDisks,
        steadyClocks,
        changesVoters,
        layout);
  }

  public Settings withLanes(int lanes) {
    return new Settings(replicas, lanes, retention, tinyDisks, steadyClocks, changesVoters, layout);
  }

  public Settings changingVoters() {
    return new Settings(replicas, lanesPerHome, retention, tinyDisks, steadyClocks, true, layout);
  }

  /** Regions of 2 to 4 stand in two columns, and larger ones in four. One whole keeper will do. */
  public Settings inColumns() {
    return with(
        new Layout(
            2, 5, 1, layout.forwardingFrom(), layout.forwarders(), layout.overlapFromBytes()));
  }

  /** From 3 replicas on, a leader sends to so many followers, who pass its entries on. */
  Settings passingOn(int forwarders) {
    return with(
        new Layout(
            layout.twoColumnsFrom(),
            layout.fourColumnsFrom(),
            layout.wholeKeepers(),
            3,
            forwarders,
            layout.overlapFromBytes()));
  }

  /** No batch waits for the last to commit, however small it is. */
  public Settings overlapping() {
    return with(
        new Layout(
            layout.twoColumnsFrom(),
            layout.fourColumnsFrom(),
            layout.wholeKeepers(),
            layout.forwardingFrom(),
            layout.forwarders(),
            0));
  }

  private Settings overlappingIfTiny() {
    return tinyDisks ? overlapping() : this;
  }

  public Settings with(Layout other) {
    return new Settings(
        replicas, lanesPerHome, retention, tinyDisks, steadyClocks, changesVoters, other);
  }

  /** No region of a run is ever away for long enough to stop counting. */
  boolean holdsForAll() {
    return retention.maxHold().equals(LONG);
  }
}
