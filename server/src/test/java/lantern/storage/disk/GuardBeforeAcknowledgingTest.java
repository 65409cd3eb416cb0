package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class GuardBeforeAcknowledgingTest {
  private record Moment(long guardedThrough, long reportedThrough) {}

  @Test
  void anEntryCountsAsSyncedOnlyOnceTheRollbackGuardHasWrittenIt() {
    var rig = new StoreRig(new SplittableRandom(1));
    var log = rig.store.lane(StoreRig.FIRST);
    var history = new RollbackGuard.History(0, new Epoch(7));
    var waits = new ArrayList<Moment>();
    rig.rollbackGuard.onAwait =
        () ->
            waits.add(
                new Moment(rig.rollbackGuard.reading(history).position(), log.syncedThrough()));
    log.store(new HardState(1, 11, 5));
    var stamp = new Entry.Stamp(history.epoch(), 1, 0, 0, 0, 0);
    log.append(Entry.NONE.next(Entry.Kind.CONFIGURATION, stamp, 0, new byte[1]));

    rig.store.flush();
    rig.store.syncWal();

    assertEquals(List.of(new Moment(1, 0)), waits);
    assertEquals(1, log.syncedThrough());
  }
}
