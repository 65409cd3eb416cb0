package lantern.replication.relay.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.peer.WireReader;
import lantern.replication.history.Lineage;
import lantern.replication.history.Mandate;
import lantern.replication.relay.Pair;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.WanMessage.Piece;
import lantern.replication.relay.message.WanMessage.Verdict;
import org.junit.jupiter.api.Test;

class WanCodecTest {
  private static final Region REGION = new Region("lisbon");
  private static final WanCodec CODEC = new WanCodec(new LaneId(REGION, 0));
  private static final ReplicaId ID = new ReplicaId("lisbon-2");
  private static final LogId MARK = Pair.after(Entry.NONE, 10).logId();

  private static final List<WanMessage> MESSAGES =
      List.of(
          new WanMessage.Report(7, true, List.of(), false),
          new WanMessage.Order(7, MARK, Offsets.startOf(2), WanMessage.Stop.SOON, 3, 4, false),
          new WanMessage.Request(
              5, 6, List.of(new Range(10, 20), new Range(1L << 40, 1L << 41)), 0),
          new WanMessage.Advert(
              ID,
              true,
              new Side(true, 2, ID),
              MARK.epoch(),
              new WanMessage.Head(1, 8, 9),
              2,
              3,
              new WanMessage.Path(List.of(REGION), 4),
              List.of(),
              List.of(),
              0,
              null),
          new WanMessage.Head(1, 2, 3),
          new Piece(3, Offsets.startOf(9) + 5, 100, new byte[] {1, 2, 3}, 1, 2),
          new WanMessage.Progress(
              7,
              Verdict.ACCEPTED,
              1,
              2,
              3,
              new WanMessage.Watermark(MARK, -4),
              5,
              6,
              WanMessage.Shedding.NOBODY,
              LeftAhead.NONE),
          new WanMessage.Progress(
              7,
              Verdict.PARKED,
              1,
              Offsets.END,
              3,
              null,
              5,
              6,
              WanMessage.Shedding.NOBODY,
              LeftAhead.NONE),
          new WanMessage.Served(5, 6));

  @Test
  void everyMessageIsReadAsItWasWritten() {
    for (var message : MESSAGES) {
      byte[] bytes = CODEC.write(message);
      var in = new WireReader(bytes);
      var read = read(in);

      assertEquals(message.getClass(), read.getClass());
      assertArrayEquals(bytes, CODEC.write(read));
      assertFalse(in.hasMore());
    }
  }

  @Test
  void aMessageThatIsCutShortIsMalformed() {
    for (var message : MESSAGES) {
      byte[] bytes = CODEC.write(message);
      for (int length = 0; length < bytes.length; length++) {
        var in = new WireReader(Arrays.copyOf(bytes, length));
        assertThrows(WireReader.Malformed.class, () -> read(in));
      }
    }
  }

  @Test
  void howFarALaneHasExpiredFollowsAllThatAnOlderPeerReads() {
    byte[] older = CODEC.write(advert(0, null));
    byte[] newer = CODEC.write(advert(5, null));
    assertArrayEquals(older, Arrays.copyOf(newer, older.length));
    assertEquals(advert(5, null), read(new WireReader(newer)));
  }

  @Test
  void soDoesAMandate() {
    byte[] older = CODEC.write(advert(0, null));
    var lineage = new Lineage(List.of(new Lineage.Landmark(4, 5, MARK.epoch())));
    for (var mandate :
        List.of(
            new Mandate(3, 3, Lineage.NONE),
            new Mandate(3, 2, Lineage.NONE),
            new Mandate(6, 6, Lineage.NONE, 3),
            new Mandate(3, 1, lineage))) {
      byte[] newer = CODEC.write(advert(0, mandate));
      assertArrayEquals(older, Arrays.copyOf(newer, older.length));
      assertEquals(advert(0, mandate), read(new WireReader(newer)));
    }
  }

  private static WanMessage advert(long expiredThrough, Mandate mandate) {
    var head = new WanMessage.Head(9, 8, 7);
    return new WanMessage.Advert(
        ID,
        true,
        new Side(true, 2, ID),
        MARK.epoch(),
        head,
        2,
        3,
        WanMessage.Path.NONE,
        List.of(),
        List.of(),
        expiredThrough,
        mandate);
  }

  @Test
  void whatIsSaidOfSheddingAndStandInsFollowsAllThatAnOlderPeerReads() {
    var shed = WanMessage.Shedding.THIS_PULLER;
    var order = new WanMessage.Order(7, MARK, Offsets.startOf(2), WanMessage.Stop.SOON, 3, 4, true);
    var progress =
        new WanMessage.Progress(
            7, Verdict.PARKED, 1, Offsets.END, 3, null, 5, 6, shed, LeftAhead.NONE);
    var report = new WanMessage.Report(7, true, List.of(), true);
    for (var message : List.of(order, progress, report)) {
      byte[] bytes = CODEC.write(message);

      assertEquals(message, read(new WireReader(bytes)));
      assertTrue(MESSAGES.contains(read(new WireReader(Arrays.copyOf(bytes, bytes.length - 1)))));
    }
  }

  @Test
  void soDoesWhatIsSaidOfStripesAndHeirs() {
    var left = LeftAhead.of(0b101, 9);
    var nobody = WanMessage.Shedding.NOBODY;
    var ranges = List.of(new Range(10, 20), new Range(1L << 40, 1L << 41));
    var older = MESSAGES.stream().map(CODEC::write).toList();
    for (var message :
        List.of(
            new WanMessage.Order(
                7, MARK, Offsets.startOf(2), WanMessage.Stop.SOON, 3, 4, false, 1, left, 0),
            new WanMessage.Order(
                7,
                MARK,
                Offsets.startOf(2),
                WanMessage.Stop.SOON,
                3,
                4,
                false,
                0,
                LeftAhead.NONE,
                6),
            new WanMessage.Progress(7, Verdict.PARKED, 1, Offsets.END, 3, null, 5, 6, nobody, left),
            new WanMessage.Request(5, 6, ranges, 2))) {
      byte[] bytes = CODEC.write(message);

      assertEquals(message, read(new WireReader(bytes)));
      assertTrue(older.stream().anyMatch(it -> Arrays.mismatch(it, bytes) == it.length));
    }
  }

  @Test
  void aPieceTakesNoMoreThanItsStatedOverhead() {
    var piece = new Piece(127, Offsets.END - 9000, Entry.MAX_BYTES, new byte[9000], 0, 9000);

    assertTrue(CODEC.write(piece).length <= 9000 + WanCodec.PIECE_OVERHEAD_BYTES);
  }

  @FuzzTest
  void whateverIsReadIsWrittenBackAlike(byte[] input) {
    try {
      byte[] once = CODEC.write(read(new WireReader(input)));
      assertArrayEquals(once, CODEC.write(read(new WireReader(once))));
    } catch (WireReader.Malformed expected) {
      // The only way to refuse input.
    }
  }

  private static WanMessage read(WireReader in) {
    in.int32();
    return WanCodec.read(in);
  }
}
