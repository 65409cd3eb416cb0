package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OriginTest {
  @Test
  void theSegmentsOfARegionThatIsNamedLikeAStampAreNotStamps() throws IOException {
    var volume = new FaultyVolume(new SplittableRandom(1));
    var segment = new SegmentName("origin-1-2.0", 1, 1);
    var files = List.of(segment.logFile(), segment.mapFile());
    files.forEach(file -> volume.replace(file, new byte[0]));

    new Origin(volume, Identity.FORMAT, 0).renewIfDue(0);

    assertTrue(volume.list().containsAll(files));
    assertFalse(new Origin(volume, Identity.FORMAT, 0).isCopy());
  }

  /** As where no birth time is kept, and the new stamp gets the inode that the original had. */
  @Test
  void aNewStampStaysThoughTheCopiedOneHadItsName() throws IOException {
    var volume = new FaultyVolume(new SplittableRandom(1));
    volume.replace("origin-2", new byte[0]);
    var origin = new Origin(volume, Identity.FORMAT, 0);
    assertTrue(origin.isCopy());

    origin.renewIfDue(0);

    assertTrue(volume.list().contains("origin-2"));
    assertFalse(new Origin(volume, Identity.FORMAT, 0).isCopy());
  }
}
