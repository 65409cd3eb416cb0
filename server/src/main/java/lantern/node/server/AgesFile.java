package lantern.node.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import lantern.node.admin.Json;
import lantern.node.replica.CopyAges;
import lantern.node.replica.CopyAges.Age;
import lantern.storage.disk.Boot;

/**
 * Keeps {@link CopyAges} for the next process. They mean nothing after a reboot, so need no sync.
 */
final class AgesFile {
  private static final System.Logger LOG = System.getLogger(AgesFile.class.getName());

  private record Contents(long boot, List<Age> ages) {}

  private final Path file;
  private final CopyAges ages;
  private final OptionalLong boot = Boot.currentId();
  private List<Age> written = List.of();

  AgesFile(Path file, CopyAges ages) {
    this.file = file;
    this.ages = ages;
    try {
      var found = Json.read(Files.readAllBytes(file), Contents.class);
      if (boot.equals(OptionalLong.of(found.boot))) ages.recall(found.ages);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot read {0}: {1}", file, e);
    }
  }

  /** May wait for the disk. After a failure the next call tries again. */
  void save() {
    var newest = ages.toKeep();
    if (boot.isEmpty() || newest.equals(written)) return;
    try {
      Path draft = file.resolveSibling(file.getFileName() + ".new");
      Files.writeString(draft, Json.write(new Contents(boot.getAsLong(), newest)));
      Files.move(draft, file, ATOMIC_MOVE);
      written = newest;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot write {0}: {1}", file, e);
    }
  }
}
