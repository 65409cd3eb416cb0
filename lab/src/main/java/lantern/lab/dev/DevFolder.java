package lantern.lab.dev;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import lantern.base.cluster.LaneCounts;

/** A dev cluster's folder, held by one process at a time. */
final class DevFolder implements AutoCloseable {
  private static final String LOCK = "dev.lock";
  private static final String URL = "dev.url";
  private static final String LAYOUT = "dev.layout";
  private static final String LANES = "dev.lanes";
  private static final String NAME = "dev.name";

  private final Path path;
  private final FileChannel lock;

  private DevFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  static DevFolder claim(Path path) throws IOException {
    if (!Files.exists(path.resolve(LOCK))) requireEmpty(Files.createDirectories(path));
    var lock = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new DevException(
          "a dev cluster already runs in " + path + ". For a second, add --data DIR --port 0");
    }
    Files.deleteIfExists(path.resolve(URL));
    return new DevFolder(path, lock);
  }

  /** Where the dev cluster that holds this folder takes orders. */
  static URI controlUrl(Path path) throws IOException {
    if (Files.exists(path.resolve(URL))) {
      try (var lock = FileChannel.open(path.resolve(LOCK), WRITE)) {
        if (lock.tryLock() == null) return URI.create(Files.readString(path.resolve(URL)).strip());
      }
    }
    throw new DevException("no dev cluster is ready in " + path + ". Start one with: lantern dev");
  }

  /** Drawn once for each folder, so that dev clusters which reuse a port never mix. */
  static String clusterName(Path path) {
    try {
      var file = Files.createDirectories(path).resolve(NAME);
      if (!Files.exists(file))
        replace(file, "dev-%08x".formatted(ThreadLocalRandom.current().nextInt()));
      return Files.readString(file).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void forgetEarlierRuns() throws IOException {
    ReplicaProcess.deleteTree(path.resolve("data"));
    ReplicaProcess.deleteTree(path.resolve("logs"));
    Files.deleteIfExists(path.resolve(LAYOUT));
  }

  /** How many each region had when the folder's data was written, if it has any. */
  static Optional<Integer> storedReplicas(Path path) throws IOException {
    var file = path.resolve(LAYOUT);
    if (!Files.exists(file) || !Files.exists(path.resolve("data"))) return Optional.empty();
    var layout = Files.readString(file).strip();
    return Optional.of(Integer.parseInt(layout.substring(layout.lastIndexOf(' ') + 1)));
  }

  /** Voters are recorded in the replicas' logs, so the data fits only the layout that wrote it. */
  void requireLayout(DevLayout plan) throws IOException {
    var wanted =
        plan.regions().entrySet().stream()
            .map(region -> region.getKey() + " x " + region.getValue())
            .collect(Collectors.joining(", "));
    var file = path.resolve(LAYOUT);
    if (!Files.exists(file) || !Files.exists(path.resolve("data"))) replace(file, wanted);
    var found = Files.readString(file).strip();
    if (!found.equals(wanted))
      throw new DevException(
          path + " holds the data of " + found + ". Add --fresh to delete it, or choose --data");
  }

  /** The data's count of lanes, or that of a new cluster. Data with no record of one has eight. */
  int settleLanes(Optional<Integer> wanted, int replicas) throws IOException {
    var file = path.resolve(LANES);
    if (!Files.exists(path.resolve("data")))
      replace(file, wanted.orElse(LaneCounts.recommended(replicas)).toString());
    int found =
        Files.exists(file)
            ? Integer.parseInt(Files.readString(file).strip())
            : LaneCounts.UNSTATED.usual();
    if (wanted.orElse(found) == found) return found;
    throw new DevException(
        path
            + " holds homes with --lanes "
            + found
            + ". Add --fresh to delete them, or choose --data");
  }

  void announce(URI controlUrl) throws IOException {
    replace(path.resolve(URL), controlUrl.toString());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Wiping deletes whatever is under data/, so someone else's folder is never adopted. */
  private static void requireEmpty(Path path) throws IOException {
    try (var entries = Files.list(path)) {
      if (entries.findAny().isPresent())
        throw new DevException(path + " has other files in it. Give --data a new or empty folder");
    }
  }

  private static void replace(Path file, String line) throws IOException {
    Files.move(Files.writeString(file.resolveSibling("dev.draft"), line + "\n"), file, ATOMIC_MOVE);
  }
}
