package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.log.Entry;
import org.junit.jupiter.api.Test;

class LoaderTest {
  /** Otherwise the reads of those who have gone use the disk and the memory before the others. */
  @Test
  void onlyAReadThatIsAskedForAgainIsLoadedAfterAStall() throws IOException {
    var loader = new Loader(1 << 20, () -> {});
    var abandoned = withOneEntry();
    var wanted = withOneEntry();
    loader.read(abandoned, 1, 1000);
    for (int round = 0; round < 4; round++) {
      loader.read(wanted, 1, 1000);
      loader.age();
    }

    assertTrue(loader.load());

    assertTrue(loader.read(wanted, 1, 1000).isPresent(), "the wanted read is served first");
    assertFalse(loader.load(), "nothing else is loaded");
  }

  private static Segments withOneEntry() throws IOException {
    var volume = new FaultyVolume(new SplittableRandom(1));
    var context =
        new Segments.Context(volume, new DiskHealth(), StoreRig.LIMITS, "a", true, _ -> false);
    var segments = new Segments(context, 1, List.of(), 0, 0);
    segments.append(List.of(Entries.after(Entry.NONE, 100)), List.of());
    return segments;
  }
}
