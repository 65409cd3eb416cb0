package lantern.node.server;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import lantern.base.config.SmallFiles;
import lantern.node.admin.Json;
import lantern.node.replica.HomeNotes;
import lantern.node.replica.HomeNotes.Note;

/** Keeps {@link HomeNotes} for the next process. */
final class NotesFile {
  private static final System.Logger LOG = System.getLogger(NotesFile.class.getName());

  private record Contents(List<Note> notes) {
    Contents {
      notes = List.copyOf(notes);
    }
  }

  private final Path file;
  private List<Note> written = List.of();

  NotesFile(Path file) {
    this.file = file;
  }

  /** None if the file is missing or damaged. */
  List<Note> read() {
    try {
      written = Json.read(SmallFiles.read(file), Contents.class).notes;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot read {0}: {1}", file, e);
    }
    return written;
  }

  /** May wait for the disk. After a failure the next call tries again. */
  void save(List<Note> newest) {
    if (newest.equals(written)) return;
    try {
      SmallFiles.replace(file, Json.write(new Contents(newest)));
      written = newest;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot write {0}: {1}", file, e);
    }
  }
}
