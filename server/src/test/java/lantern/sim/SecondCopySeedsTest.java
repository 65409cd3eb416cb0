package lantern.sim;

import lantern.KnownBug;
import org.junit.jupiter.api.Test;

/**
 * Random worlds in which a piece reaches a region twice, with no failure to explain it. Nobody has
 * traced why. Once somebody has, a scenario should take each seed's place.
 */
class SecondCopySeedsTest {
  @Test
  @KnownBug("unexplained-second-copy")
  void aPieceReachesARegionOnce() {
    Seeds.run(8800231, false);
    Seeds.run(12129028, false);
  }

  @Test
  @KnownBug("unexplained-second-copy")
  void alsoOneThatStandsInColumns() {
    Seeds.run(13129093, Settings::drawInColumns);
    Seeds.run(600907, Settings::drawInColumns);
  }
}
