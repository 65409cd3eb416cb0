package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.fairness.Shares;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.StoredTopics;
import org.junit.jupiter.api.Test;

/** When rosters are written, and what rooms that have emptied hold until then. */
final class LaneRoomsTest {
  private static final int MEMORY_BYTES = 100_000;
  private static final Outcome ONE_TAKEN = new Outcome.Stored(new Cursor(Epoch.NONE, 1), false);

  private final Shares<String> memory = new Shares<>(MEMORY_BYTES);
  private int notes;
  private int written;

  private final LaneRooms rooms =
      new LaneRooms(
          memory,
          (drafts, _, answer) -> {
            written += drafts.size();
            answer.accept(Collections.nCopies(drafts.size(), ONE_TAKEN));
          },
          new RosterArchive(new StoredTopics()),
          4 << 20,
          0);

  @Test
  void theyStayWithinTheirProjectsShareAndNoLeaveIsRefused() {
    joinAndLeaveMany(true);
  }

  @Test
  void soDoThoseThatWereNeverHeardToHaveAMember() {
    joinAndLeaveMany(false);
  }

  private void joinAndLeaveMany(boolean isJoinHeard) {
    for (int i = 0; i < 5000; i++) {
      if (isJoinHeard) tell("acme/" + i, 1);
      assertEquals(ONE_TAKEN, tell("acme/" + i, 0));
    }
    assertEquals(ONE_TAKEN, tell("other/room", 1));

    for (int second = 0; second < 30; second++) rooms.turn(SECONDS.toNanos(second));
    assertTrue(written > 100 && written < MEMORY_BYTES / 500, written + " rooms were held");
    assertEquals(0, memory.heldBy("lisbon/acme"));
  }

  @Test
  void aFormerLeaderHoldsNothing() {
    tell("acme/left", 1);
    tell("acme/left", 0);
    tell("acme/used", 1);
    rooms.close();
    assertEquals(0, memory.used());
  }

  @Test
  void aNewLeaderWritesNoRosterUntilEverySenderHasHadTimeToSpeak() {
    tell("acme/room", 1);
    turnThrough(0, 4);
    assertEquals(0, written);
    turnThrough(5, 6);
    assertEquals(1, written);
  }

  @Test
  void aRosterThatHasNotChangedIsWrittenAgainOnlyForAMemberWhoLacksIt() {
    tell("acme/room", 1);
    turnThrough(0, 6);
    tell("acme/room", 1, false, 6);
    turnThrough(7, 8);
    assertEquals(1, written);

    tell("acme/room", 1, true, 8);
    turnThrough(9, 10);
    assertEquals(2, written);
  }

  private void turnThrough(int firstSecond, int lastSecond) {
    for (int second = firstSecond; second <= lastSecond; second++)
      rooms.turn(SECONDS.toNanos(second));
  }

  private Outcome tell(String room, int count) {
    return tell(room, count, false, 0);
  }

  private Outcome tell(String room, int count, boolean lacksRoster, int second) {
    var part =
        new MemberNote.Part(
            Topic.parse("lisbon/" + room).orElseThrow(), count, List.of(), lacksRoster);
    notes++;
    return rooms.take(new MemberNote(1, notes, notes - 1, List.of(part)), SECONDS.toNanos(second));
  }
}
