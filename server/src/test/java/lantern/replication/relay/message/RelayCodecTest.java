package lantern.replication.relay.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.RegionRoom;
import lantern.base.log.Room;
import lantern.base.peer.WireReader;
import lantern.replication.history.Lineage;
import lantern.replication.relay.Pair;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import org.junit.jupiter.api.Test;

class RelayCodecTest {
  private static final Region REGION = new Region("lisbon");
  private static final LaneId LANE = new LaneId(REGION, 0);
  private static final ReplicaId ID = new ReplicaId("lisbon-2");
  private static final Entry ENTRY = Pair.after(Entry.NONE, 10);
  private static final Side SIDE = new Side(true, 2, ID);
  private static final List<Bulletin> SEEN =
      List.of(
          new Bulletin(REGION, ID, SIDE, ENTRY.logId(), true, new RegionRoom(true, false), -5, 3));

  private static final List<RelayMessage> MESSAGES =
      List.of(
          new RelayMessage.Status(
              true,
              Room.FULL,
              List.of(
                  new LaneStatus(
                      LANE,
                      ENTRY.logId(),
                      Fitness.BEHIND,
                      true,
                      4,
                      Claim.READY,
                      ID,
                      false,
                      SEEN,
                      ID,
                      true,
                      7,
                      new WanMessage.Path(List.of(REGION), 4),
                      true,
                      Lineage.NONE.with(ENTRY),
                      new Bequest(ID, ID, 3)))),
          new RelayMessage.Held(
              LANE, ENTRY.epoch(), 9, new WanMessage.Piece(0, 3, 8, new byte[] {1, 2}, 0, 2)),
          new RelayMessage.AskAdmitted(LANE),
          new RelayMessage.Admitted(
              LANE,
              ENTRY.epoch(),
              Offsets.END,
              List.of(new Ranges.Range(1, 4), new Ranges.Range(6, 7)),
              List.of(new Ranges.Range(7, 9)),
              List.of()),
          new RelayMessage.Clear(List.of(REGION)),
          new RelayMessage.Call(2),
          new RelayMessage.Answer(2),
          new RelayMessage.Pull(LANE, 1, ENTRY.logId(), 2, 1),
          new RelayMessage.Credit(LANE, 1, 2, 3),
          new RelayMessage.Stop(LANE, 1),
          new RelayMessage.Accept(LANE, 1),
          new RelayMessage.Entries(LANE, List.of(ENTRY), new LagHistory.Point(2, -3), 4),
          new RelayMessage.Heads(LANE, new byte[] {2, 3}),
          new RelayMessage.Install(LANE, 2, ENTRY, Pair.after(ENTRY, 0)),
          new RelayMessage.End(LANE, 1, true),
          new RelayMessage.Fetch(LANE, ENTRY.logId(), 2),
          new RelayMessage.Fetched(LANE, 1, List.of(ENTRY)));

  @Test
  void everyMessageIsReadAsItWasWritten() {
    for (var message : MESSAGES) {
      byte[] bytes = RelayCodec.write(message);
      var in = new WireReader(bytes);
      var read = RelayCodec.read(in);

      assertEquals(message.getClass(), read.getClass());
      assertArrayEquals(bytes, RelayCodec.write(read));
      assertFalse(in.hasMore());
    }
  }

  @Test
  void aMessageThatIsCutShortIsMalformed() {
    for (var message : MESSAGES) {
      byte[] bytes = RelayCodec.write(message);
      for (int length = 0; length < bytes.length; length++) {
        var in = new WireReader(Arrays.copyOf(bytes, length));
        assertThrows(WireReader.Malformed.class, () -> RelayCodec.read(in));
      }
    }
  }

  @Test
  void garbledMessagesCloseTheirLinkAtWorst() {
    var random = new SplittableRandom(1);
    var pair = new Pair();
    pair.publish(20, 10);
    pair.run(1000);
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = RelayCodec.write(MESSAGES.get(random.nextInt(MESSAGES.size())));
      int at = random.nextInt(bytes.length);
      bytes[at] = (byte) random.nextInt(256);
      pair.inject(bytes);
    }
    pair.publish(5, 10);
    pair.run(10_000);

    assertTrue(pair.isLevel());
  }
}
