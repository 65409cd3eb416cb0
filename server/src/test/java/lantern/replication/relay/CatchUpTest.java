package lantern.replication.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalLong;
import lantern.base.log.Entry;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private final Pair pair = new Pair();

  @Test
  void aReaderWithNoRoomIsSentOneWindowAndTheRestLater() {
    pair.readerHasRoom = false;
    pair.publish(500, 10_000);
    pair.run(10_000);
    assertEquals(0, pair.read.last().position());
    assertTrue(pair.bytesToReader < 1_200_000, "sent " + pair.bytesToReader);

    pair.readerHasRoom = true;
    pair.run(500);

    assertTrue(pair.isLevel());
    assertTrue(pair.bytesToReader < 5_200_000, "sent " + pair.bytesToReader);
  }

  @Test
  void oldEntriesAreThrottled() {
    pair.publish(1, 0);
    pair.run(1000);
    pair.publish(2000, 10_000);

    pair.run(100);
    assertFalse(pair.isLevel());
    pair.run(200);
    assertTrue(pair.isLevel());
  }

  @Test
  void aHomeLaneIsNeverReplacedOnANeighboursWord() {
    var own = Pair.after(Entry.NONE, 99);
    pair.read.append(own);
    pair.read.commit(1);
    pair.publish(50, 10);

    pair.run(20_000);

    assertEquals(own.logId(), pair.read.last().logId());
  }

  @Test
  void damagedEntriesAreFetchedAgain() {
    pair.publish(50, 10);
    pair.run(1000);

    pair.damagedPosition = OptionalLong.of(20);
    pair.run(200);

    assertEquals(20, pair.repairs.getFirst().position());
    assertTrue(pair.isLevel());
  }

  @Test
  void aLaneThatCannotBeAppliedOrRepairedStartsOver() {
    pair.publish(50, 10);
    pair.run(1000);
    pair.written.trimBefore(30);

    pair.damagedPosition = OptionalLong.of(20);
    pair.run(200);

    assertEquals(0, pair.read.last().position());
  }

  @Test
  void expiredDamageThatNobodyCanRepairIsTrimmedSoThatLaterDamageShows() {
    loseAppliedEntry(20, 29);

    assertEquals(30, pair.read.firstPosition(), "all at once, as the damage may go on");
    assertTrue(pair.isLevel());
  }

  @Test
  void trimmingAfterDamageStopsAtUnexpiredEntries() {
    loseAppliedEntry(20, 24);

    assertEquals(25, pair.read.firstPosition());
  }

  @Test
  void trimmingAfterDamageStopsWhereTheNeighboursDid() {
    loseAppliedEntry(20, 35);

    assertEquals(30, pair.read.firstPosition());
  }

  @Test
  void unexpiredEntriesAreNotTrimmedOnANeighboursWord() {
    loseAppliedEntry(20, 19);

    assertEquals(1, pair.read.firstPosition());
    assertTrue(pair.isLevel());
  }

  /** It is damaged on the reader, and gone from the writer. */
  private void loseAppliedEntry(long position, long expiredThrough) {
    pair.publish(49, 10);
    pair.expiredThrough = expiredThrough;
    pair.publish(1, 10);
    pair.run(1000);
    pair.written.trimBefore(30);
    pair.appliedThrough = 40;

    pair.damagedPosition = OptionalLong.of(position);
    pair.run(200);
  }
}
