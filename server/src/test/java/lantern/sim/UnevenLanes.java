package lantern.sim;

import static java.util.stream.Collectors.toMap;

import java.util.SplittableRandom;
import lantern.base.cluster.ColumnOrder;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Region;

/** Homes with different counts of lanes, as in a cluster that has gained regions. */
public final class UnevenLanes {
  private UnevenLanes() {}

  /**
   * Deals homes to columns as a config file does. Other worlds start every home in the first
   * column, so that their two lanes behave as eight would.
   */
  public static LaneCounts dealt(Settings settings) {
    var regions = Settings.REGIONS.stream().map(Region::new).toList();
    return LaneCounts.each(settings.lanesPerHome()).with(ColumnOrder.of(regions));
  }

  /** The first home has the count in the settings, and each other 1, 2 or 4. */
  static LaneCounts draw(Settings settings, long seed) {
    var random = new SplittableRandom(~seed);
    var later = Settings.REGIONS.subList(1, settings.replicas().size()).stream();
    return new LaneCounts(
            settings.lanesPerHome(), later.collect(toMap(Region::new, _ -> 1 << random.nextInt(3))))
        .with(dealt(settings).order());
  }
}
