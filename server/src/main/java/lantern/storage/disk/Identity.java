package lantern.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * Whose data a folder holds. It is stored twice, so that either copy may be torn or damaged.
 *
 * @param cluster the cluster's name. A folder from before 0.6.0 may have none, and then takes the
 *     first that it is opened with.
 */
record Identity(int format, String cluster, String region, String replica, LaneCounts lanes) {
  /** The newest that this release reads. */
  static final int FORMAT = formatOf(FeatureLevel.NEWEST);

  static final List<String> FILES = List.of("identity-a", "identity-b");

  static Identity of(String cluster, ReplicaId self, Topology topology) {
    String region = topology.regionOf(self).name();
    int format = formatOf(FeatureLevel.BASE);
    return new Identity(format, cluster, region, self.name(), topology.laneCounts());
  }

  /** Format 1 is from before feature levels, and becomes the first level's as it is opened. */
  static int formatOf(FeatureLevel floor) {
    return floor.number() + 1;
  }

  static FeatureLevel floorOf(int format) {
    return FeatureLevel.nearest(format - 1);
  }

  Identity inFormat(int other) {
    return new Identity(other, cluster, region, replica, lanes);
  }

  /**
   * Refuses a folder that is another's, and otherwise brings both copies up to date. Returns what
   * they now say, but in the format that the folder was in, which never falls.
   */
  Identity claim(Volume volume, Topology topology) throws IOException {
    Optional<Identity> a = read(volume, FILES.getFirst());
    Optional<Identity> b = read(volume, FILES.getLast());
    Optional<Identity> stored = a.or(() -> b);
    // Until logs exist, a copy that can be read may be one whose sync failed.
    boolean holdsLogs = !FILES.containsAll(volume.list());
    var counts = lanes;
    if (stored.isPresent()) {
      checkSameAs(stored.get());
      if (holdsLogs) counts = reconciled(stored.get().lanes, volume, topology);
    } else if (holdsLogs) {
      throw refusal("it holds logs, but its identity files are missing or damaged");
    }
    int found = stored.orElse(this).format;
    // A crash may have left only one copy raised, and either is enough to stop an older release.
    if (b.isPresent() && b.get().format > format) found = Math.max(found, b.get().format);
    var current = new Identity(Math.max(format, found), cluster, region, replica, counts);
    boolean isStored = holdsLogs && a.equals(b) && a.equals(Optional.of(current));
    if (isStored && !isOfFirstRelease(volume.readAll(FILES.getFirst())))
      return current.inFormat(found);
    try {
      current.store(volume);
    } catch (IOException failure) {
      if (!holdsLogs) throw failure;
      DiskHealth.LOG.log(System.Logger.Level.WARNING, "Cannot update the identity: {0}", failure);
    }
    return current.inFormat(found);
  }

  /** A copy that can be read goes last, so that a whole one exists at every moment. */
  void store(Volume volume) throws IOException {
    for (String file : isWhole(volume, FILES.getFirst()) ? FILES.reversed() : FILES) {
      var bytes = encode();
      int size = bytes.remaining();
      volume.write(file, 0, bytes);
      if (volume.size(file) > size) volume.truncate(file, size);
      volume.sync(file);
      volume.release(file);
      volume.syncNames();
    }
  }

  /** Release 0.5.0 lists the other replicas after the three names, whenever it finds none there. */
  static boolean isOfFirstRelease(ByteBuffer file) {
    return Envelope.open(file)
        .map(body -> UTF_8.decode(body.position(body.position() + 2 * Integer.BYTES)).toString())
        .filter(text -> text.lines().skip(3).anyMatch(line -> !line.contains("=")))
        .isPresent();
  }

  /** A bad sector fails every read until it is written again. */
  private static boolean isWhole(Volume volume, String file) {
    try {
      return read(volume, file).isPresent();
    } catch (IOException unreadable) {
      return false;
    }
  }

  private void checkSameAs(Identity stored) throws IOException {
    if (!stored.replica.equals(replica) || !stored.region.equals(region)) {
      throw refusal(
          "it belongs to replica %s of %s, not to %s of %s"
              .formatted(stored.replica, stored.region, replica, region));
    }
    if (!stored.cluster.isEmpty() && !stored.cluster.equals(cluster)) {
      throw refusal("it belongs to cluster \"%s\", not \"%s\"".formatted(stored.cluster, cluster));
    }
  }

  /** A count binds a folder once it has an entry of that home. */
  private LaneCounts reconciled(LaneCounts stored, Volume volume, Topology topology)
      throws IOException {
    var exceptions = new HashMap<>(lanes.exceptions());
    var held = new LinkedHashSet<>(SegmentName.homesIn(volume.list()));
    var own = new Region(region);
    if (stored.of(own) != lanes.of(own) && WriteAheadLog.showsAnEntry(volume)) held.addFirst(own);
    for (var home : held) {
      if (stored.of(home) == lanes.of(home)) continue;
      // A removed home's logs stay for a while, in case that was a mistake.
      exceptions.put(home, stored.of(home));
      if (!topology.has(home)) continue;
      throw new IOException(
          ("its `lanes` for %s is %d, and the config file's is %d. A home keeps the count that it"
                  + " formed with. If %1$s formed with %2$d, mend the file. If it formed with %3$d,"
                  + " this folder was first started with a wrong file, so empty it")
              .formatted(home, stored.of(home), lanes.of(home)));
    }
    return new LaneCounts(lanes.usual(), exceptions);
  }

  private static IOException refusal(String reason) {
    return new IOException(reason + ". Give this replica its own folder, or an empty one");
  }

  ByteBuffer encode() {
    var counts =
        lanes.exceptions().entrySet().stream().map(it -> it.getKey() + "=" + it.getValue());
    var lines = Stream.concat(Stream.of(cluster, region, replica), counts.sorted()).toList();
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    // Releases before 0.6.0 would miss the exceptions. They refuse a negative count.
    int count = lanes.exceptions().isEmpty() ? lanes.usual() : -lanes.usual();
    return Envelope.wrap(8 + text.length, out -> out.putInt(format).putInt(count).put(text));
  }

  private static Optional<Identity> read(Volume volume, String file) throws IOException {
    Optional<ByteBuffer> body = Envelope.open(volume.readAll(file));
    if (body.isEmpty()) return Optional.empty();
    int format = body.get().getInt();
    if (format > FORMAT) {
      throw new IOException(
          "it has format %d, and this version reads up to format %d. Run a newer Lantern"
              .formatted(format, FORMAT));
    }
    int count = body.get().getInt();
    // Releases before 0.6.0 list the other replicas after these three names.
    List<String> names = UTF_8.decode(body.get()).toString().lines().toList();
    var exceptions =
        names.stream()
            .map(line -> line.split("=", 2))
            .filter(parts -> parts.length == 2)
            .collect(toMap(parts -> new Region(parts[0]), parts -> Integer.valueOf(parts[1])));
    var lanes = new LaneCounts(Math.abs(count), exceptions);
    return Optional.of(new Identity(format, names.get(0), names.get(1), names.get(2), lanes));
  }
}
