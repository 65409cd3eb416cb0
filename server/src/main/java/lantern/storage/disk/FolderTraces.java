package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;

/** What a data folder shows before it is opened. Nothing is written. */
public final class FolderTraces {
  private static final String LANES = "lanes";

  private FolderTraces() {}

  public static FeatureLevel floor(Path folder) throws IOException {
    var floor = FeatureLevel.BASE;
    for (String name : Identity.FILES) {
      var file = folder.resolve(LANES).resolve(name);
      if (!Files.exists(file)) continue;
      var body = Envelope.open(ByteBuffer.wrap(Files.readAllBytes(file)));
      if (body.isPresent()) floor = floor.max(Identity.floorOf(body.get().getInt()));
    }
    return floor;
  }

  /** When 0.5.0 last claimed it, unless a release after 0.6.0 has done so since. */
  public static Optional<FileTime> claimOfFirstRelease(Path folder) throws IOException {
    var files = Identity.FILES.stream().map(folder.resolve(LANES)::resolve).toList();
    for (var file : files) {
      if (!Files.exists(file)
          || !Identity.isOfFirstRelease(ByteBuffer.wrap(Files.readAllBytes(file))))
        return Optional.empty();
    }
    return Optional.of(Files.getLastModifiedTime(files.getFirst()));
  }

  /** The homes of which it has a segment. */
  public static Set<Region> homes(Path folder) throws IOException {
    if (Files.notExists(folder.resolve(LANES))) return Set.of();
    try (var files = Files.list(folder.resolve(LANES))) {
      return Set.copyOf(SegmentName.homesIn(files.map(it -> it.getFileName().toString()).toList()));
    }
  }
}
