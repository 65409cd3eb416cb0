package lantern.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class SegmentTest {
  @Test
  void aHeaderWhoseConfigurationIsLostIsRewrittenWithNothingOfAnotherLane() throws IOException {
    var volume = new FaultyVolume(new SplittableRandom(1));
    Segment.create(volume, new SegmentName("eu.0", 1, 1), List.of())
        .append(List.of(first("payroll")));

    var name = new SegmentName("oregon.0", 1, 1);
    var damaged = new Segment(volume, name, new OffsetIndex(1, 200, List.of()), false);
    damaged.applyRepair(first("weather"));

    assertEquals(1, damaged.read(1, 0).size());
    assertFalse(ISO_8859_1.decode(volume.readAll(name.logFile())).toString().contains("payroll"));
  }

  private static Entry first(String text) {
    var stamp = new Entry.Stamp(new Epoch(1), 1, 0, 0, 0, 0);
    return Entry.NONE.next(Entry.Kind.BATCH, stamp, 1, text.getBytes(ISO_8859_1));
  }
}
