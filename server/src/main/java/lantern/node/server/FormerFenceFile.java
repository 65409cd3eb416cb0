package lantern.node.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.config.SmallFiles;
import lantern.node.admin.Json;
import lantern.replication.fence.Fence;
import lantern.replication.fence.FormerFence;

/** The file {@code fence}, which names the homes that release 0.8.0 replaced, in its format. */
final class FormerFenceFile {
  private static final System.Logger LOG = System.getLogger(FormerFenceFile.class.getName());

  record Row(String home, long tenure, List<String> machines, List<String> fenced) {
    Row {
      requireNonNull(home);
    }
  }

  private record Footing(long asideTenure) {}

  private record Contents(
      List<Row> replaced,
      List<Row> heirs,
      List<Object> found,
      List<Object> places,
      Footing footing) {
    Contents {
      requireNonNull(footing);
      replaced = List.copyOf(replaced);
      heirs = List.copyOf(heirs);
    }
  }

  private final Path file;

  /** Its name once the folder has been copied, since it may then be a drill's. */
  private final Path doubted;

  private Contents contents = contentsOf(FormerFence.NONE);
  private boolean isDoubted;
  private FormerFence saved = FormerFence.NONE;
  private boolean isFailing;

  /** A damaged file says nothing. A read that fails proves no damage, so it throws. */
  FormerFenceFile(Path data) throws IOException {
    file = data.resolve("fence");
    doubted = data.resolve("fence.copied");
    if (!Files.isDirectory(data)) return;
    isDoubted = Files.notExists(file);
    var found = isDoubted ? doubted : file;
    if (Files.notExists(found)) return;
    byte[] bytes;
    try {
      bytes = SmallFiles.read(found);
    } catch (IOException failure) {
      throw new IOException("cannot read " + found + ": " + failure.getMessage(), failure);
    }
    try {
      contents = Json.read(bytes, Contents.class);
      if (!isDoubted) saved = former();
    } catch (IOException _) {
      LOG.log(Level.WARNING, "{0} is damaged, so it asks its peers what was replaced", found);
    }
  }

  /** Nothing else would tell the next process that the folder was a copy. */
  void noteCopy() {
    if (isDoubted || Files.notExists(file)) return;
    isDoubted = true;
    saved = FormerFence.NONE;
    try {
      Files.move(file, doubted, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      LOG.log(Level.WARNING, "cannot rename {0}: {1}", file, failure);
    }
  }

  FormerFence former() {
    return new FormerFence(rowsOf(contents.replaced), rowsOf(contents.heirs));
  }

  boolean isDoubted() {
    return isDoubted;
  }

  void tell(Fence fence) {
    fence.recall(former(), contents.footing.asideTenure, isDoubted);
  }

  /** Keeps what peers have told it, or the lists would go with the last disk that 0.8.0 wrote. */
  void save(FormerFence newest) {
    if (newest.equals(saved)) return;
    try {
      SmallFiles.replace(file, Json.write(contentsOf(newest)));
      saved = newest;
      isFailing = false;
    } catch (IOException failure) {
      LOG.log(isFailing ? Level.DEBUG : Level.WARNING, "cannot write {0}: {1}", file, failure);
      isFailing = true;
    }
  }

  private static Contents contentsOf(FormerFence former) {
    return new Contents(
        toStore(former.ended()), toStore(former.heirs()), List.of(), List.of(), new Footing(0));
  }

  private static List<Row> toStore(List<FormerFence.Row> rows) {
    return rows.stream()
        .map(it -> new Row(it.home().name(), it.tenure(), List.of(), List.of()))
        .toList();
  }

  private static List<FormerFence.Row> rowsOf(List<Row> rows) {
    return rows.stream().map(it -> new FormerFence.Row(new Region(it.home), it.tenure)).toList();
  }
}
