package lantern.node.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.SmallFiles;
import lantern.base.topic.Epoch;
import lantern.node.admin.Json;
import lantern.replication.fence.FenceMemory;
import lantern.replication.fence.Footing;
import lantern.replication.fence.Place;
import lantern.replication.fence.Sighting;

/** Keeps a {@link FenceMemory} for the next process. */
final class FenceFile {
  private static final System.Logger LOG = System.getLogger(FenceFile.class.getName());

  private record Row(
      String home, long tenure, long epoch, List<String> machines, List<String> fenced) {
    Row {
      requireNonNull(home);
      machines = List.copyOf(machines);
      fenced = List.copyOf(fenced);
    }

    static Row of(Sighting it) {
      return new Row(
          it.home().name(),
          it.tenure(),
          it.epoch().value(),
          it.machines().stream().map(ReplicaId::name).toList(),
          it.fenced().stream().map(ReplicaId::name).toList());
    }

    Sighting toSighting() {
      return new Sighting(
          new Region(home),
          tenure,
          new Epoch(epoch),
          machines.stream().map(ReplicaId::new).toList(),
          fenced.stream().map(ReplicaId::new).toList());
    }
  }

  private record PlaceRow(long tenure, String voter, String address) {
    PlaceRow {
      requireNonNull(voter);
      requireNonNull(address);
    }

    static PlaceRow of(Place it) {
      return new PlaceRow(it.tenure(), it.voter().name(), it.address());
    }

    Place toPlace() {
      return new Place(tenure, new ReplicaId(voter), address);
    }
  }

  private record Contents(
      List<Row> replaced,
      List<Row> heirs,
      List<Row> found,
      List<PlaceRow> places,
      Footing footing) {
    Contents {
      requireNonNull(footing);
      replaced = List.copyOf(replaced);
      heirs = List.copyOf(heirs);
      found = List.copyOf(found);
      places = List.copyOf(places);
    }
  }

  private final Path file;
  private FenceMemory written = FenceMemory.NONE;
  private boolean isFailing;

  FenceFile(Path file) {
    this.file = file;
  }

  /**
   * Nothing if the file is missing or damaged. The other replicas then say it all again. A read
   * that fails proves neither, so it throws.
   */
  FenceMemory read() throws IOException {
    if (Files.notExists(file) || !Files.isDirectory(file.resolveSibling("."))) return written;
    byte[] bytes;
    try {
      bytes = SmallFiles.read(file);
    } catch (IOException failure) {
      throw new IOException("cannot read " + file + ": " + failure.getMessage(), failure);
    }
    try {
      var contents = Json.read(bytes, Contents.class);
      written =
          new FenceMemory(
              contents.replaced.stream().map(Row::toSighting).toList(),
              contents.heirs.stream().map(Row::toSighting).toList(),
              contents.found.stream().map(Row::toSighting).toList(),
              contents.places.stream().map(PlaceRow::toPlace).toList(),
              contents.footing);
    } catch (IOException e) {
      LOG.log(
          Level.WARNING, "cannot read {0}, so it asks its peers which homes were replaced", file);
    }
    return written;
  }

  /**
   * If this process ends early, nothing else will tell the next that the folder was a copy. Call
   * {@link #read} first.
   */
  void noteCopy() {
    save(written.ofACopy());
  }

  /**
   * Returns what is now on disk, and may wait for it. After a failure the next call tries again.
   */
  synchronized FenceMemory save(FenceMemory newest) {
    if (newest.equals(written)) return written;
    var contents =
        new Contents(
            newest.replaced().stream().map(Row::of).toList(),
            newest.heirs().stream().map(Row::of).toList(),
            newest.found().stream().map(Row::of).toList(),
            newest.places().stream().map(PlaceRow::of).toList(),
            newest.footing());
    try {
      SmallFiles.replace(file, Json.write(contents));
      written = newest;
      isFailing = false;
    } catch (IOException e) {
      LOG.log(isFailing ? Level.DEBUG : Level.WARNING, "cannot write {0}: {1}", file, e);
      isFailing = true;
    }
    return written;
  }
}
