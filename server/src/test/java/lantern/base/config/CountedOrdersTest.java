package lantern.base.config;

import static lantern.base.config.InheritanceTest.file;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.Test;

/** A replica that starts in an upgrade hears a record in which 0.6.0 has counted its narrowings. */
class CountedOrdersTest {
  private static final Config WIDE = file("");
  private static final Config NARROW = file("residency: {eu: []}");

  @Test
  void aNarrowingThatItMissedOutranksItsWiderRecordAndFile() {
    assertEquals(record(NARROW, 1), started(record(WIDE, 0), record(NARROW, 1)));
  }

  @Test
  void aPeerThatMissedOneUndoesNothing() {
    assertEquals(record(NARROW, 1), started(record(NARROW, 1), record(WIDE, 0)));
  }

  @Test
  void oneThatHasSinceBeenTakenBackIsNotRepeated() {
    assertEquals(record(WIDE, 1), started(record(WIDE, 1), record(NARROW, 1)));
  }

  private static ConfigRecord started(ConfigRecord mine, ConfigRecord theirs) {
    var peer =
        new PeerConfig(
            new ReplicaId("e1"), new Region("eu"), theirs, WIDE, List.of(), Set.of(), Set.of());
    var self = Optional.of(new ReplicaId("s1"));
    return new LiveConfig(mine, WIDE, new Region("sydney"), self, List.of(peer)).inForce().record();
  }

  private static ConfigRecord record(Config config, int narrowings) {
    return new ConfigRecord(config, ConfigRecord.Basis.KNOWN, 0, narrowings);
  }
}
