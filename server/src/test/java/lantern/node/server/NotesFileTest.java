package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.node.replica.HomeNotes.End;
import lantern.node.replica.HomeNotes.Note;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotesFileTest {
  @TempDir Path folder;

  @Test
  void theNextProcessReadsWhatWasSaved() {
    var notes = List.of(new Note("lisbon", 3, 1, List.of(new End(Long.MIN_VALUE + 1, 9, -4, 7))));

    new NotesFile(folder.resolve("homes")).save(notes);

    assertEquals(notes, new NotesFile(folder.resolve("homes")).read());
  }

  @Test
  void aDamagedFileCountsAsNone() throws IOException {
    for (String text : List.of("", "{", "{}", "{\"notes\":[null]}", "{\"notes\":[{}]}")) {
      Path file = Files.writeString(folder.resolve("homes"), text);

      assertEquals(List.of(), new NotesFile(file).read());
    }
  }
}
