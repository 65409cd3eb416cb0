package lantern.edge.presence;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

final class LaneNotesTest {
  private static final Topic ROSTER = Topic.parse("lisbon/acme/room").orElseThrow();

  private final LaneNotes notes = new LaneNotes(null, ROSTER, 1);
  private final LocalRoom room = notes.room(ROSTER);

  @Test
  void aRoomThatEmptiesBeforeAnyNoteNamesItTakesNoMemory() {
    notes.noteChange(room);
    assertTrue(notes.isFinished());
  }

  @Test
  void oneThatTheLeaderMayKnowIsKeptUntilTheLeaderHasBeenTold() {
    room.takePart(0);
    notes.noteChange(room);
    assertFalse(notes.isFinished());
  }
}
