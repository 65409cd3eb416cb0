package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The boards whose first row this relay has sent, on its own disk. A restored database has no trace
 * of those made after its backup, and Lantern lists no topics, so nothing else could name them.
 */
final class NewBoards {
  /** Two files of this size hold the latest million boards or so. */
  private static final long FILE_MAX_BYTES = 32 << 20;

  private final Path newer;
  private final Path older;

  NewBoards(Path folder) throws IOException {
    newer = Files.createDirectories(folder).resolve("new-boards");
    older = folder.resolve("new-boards.old");
    Files.write(newer, new byte[0], CREATE, APPEND);
  }

  synchronized void add(List<String> topics) throws IOException {
    if (topics.isEmpty()) return;
    // The break comes first, to end any line that a crash left unfinished.
    Files.writeString(newer, "\n" + String.join("\n", topics), CREATE, APPEND, SYNC);
    if (Files.size(newer) > FILE_MAX_BYTES) Files.move(newer, older, ATOMIC_MOVE);
  }

  synchronized List<String> all() throws IOException {
    var topics = new LinkedHashSet<String>();
    for (var file : List.of(older, newer)) {
      if (!Files.exists(file)) continue;
      new String(Files.readAllBytes(file), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.contains("\0"))
          .forEach(topics::add);
    }
    return List.copyOf(topics);
  }
}
