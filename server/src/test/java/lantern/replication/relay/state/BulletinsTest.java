package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.RegionRoom;
import lantern.replication.relay.message.Bulletin;
import lantern.replication.relay.message.Side;
import org.junit.jupiter.api.Test;

class BulletinsTest {
  private static final ReplicaId STANDBY = new ReplicaId("sydney-1");
  private static final ReplicaId PULLER = new ReplicaId("sydney-2");

  /** It would never find a source, and so never relieve a puller whose disk is full. */
  @Test
  void aStandbyIsNotRefusedForASplitThatEndedLongAgo() {
    var bulletins = new Bulletins();
    bulletins.add(bulletin(STANDBY, false, 0));
    bulletins.add(bulletin(PULLER, true, 0));
    assertTrue(bulletins.isOutranked(STANDBY, 0));

    long laterNanos = SECONDS.toNanos(11);
    bulletins.add(bulletin(STANDBY, false, 0));
    bulletins.add(bulletin(PULLER, true, laterNanos));

    assertFalse(bulletins.isOutranked(STANDBY, laterNanos));
  }

  private static Bulletin bulletin(ReplicaId puller, boolean isMajority, long atNanos) {
    var side = new Side(isMajority, isMajority ? 2 : 1, puller);
    var room = new RegionRoom(false, false);
    return new Bulletin(
        new Region("sydney"), puller, side, Entry.NONE.logId(), false, room, atNanos, 0);
  }
}
