package lantern.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * Whose data a folder holds. It is stored twice, so that either copy may be torn or damaged.
 *
 * @param cluster the cluster's name. A folder from before 0.6.0 may have none, and then takes the
 *     first that it is opened with.
 */
record Identity(int format, String cluster, String region, String replica, int lanes) {
  /** The newest that this release reads. */
  static final int FORMAT = formatOf(FeatureLevel.NEWEST);

  static final List<String> FILES = List.of("identity-a", "identity-b");

  static Identity of(String cluster, ReplicaId self, Topology topology) {
    String region = topology.regionOf(self).name();
    int format = formatOf(FeatureLevel.BASE);
    return new Identity(format, cluster, region, self.name(), topology.lanesPerHome());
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
   * Refuses a folder that is another's, and otherwise brings both copies up to date. Returns the
   * format that it was in, which never falls.
   */
  int claim(Volume volume) throws IOException {
    Optional<Identity> a = read(volume, FILES.getFirst());
    Optional<Identity> b = read(volume, FILES.getLast());
    Optional<Identity> stored = a.or(() -> b);
    // Until logs exist, a copy that can be read may be one whose sync failed.
    boolean holdsLogs = !FILES.containsAll(volume.list());
    if (stored.isPresent()) {
      checkSameAs(stored.get());
    } else if (holdsLogs) {
      throw refusal("it holds logs, but its identity files are missing or damaged");
    }
    int found = stored.orElse(this).format;
    // A crash may have left only one copy raised, and either is enough to stop an older release.
    if (b.isPresent() && b.get().format > format) found = Math.max(found, b.get().format);
    var current = inFormat(Math.max(format, found));
    if (holdsLogs && a.equals(b) && a.equals(Optional.of(current))) return found;
    try {
      current.store(volume);
    } catch (IOException failure) {
      if (!holdsLogs) throw failure;
      DiskHealth.LOG.log(System.Logger.Level.WARNING, "Cannot update the identity: {0}", failure);
    }
    return found;
  }

  /** A copy that can be read goes last, so that a whole one exists at every moment. */
  void store(Volume volume) throws IOException {
    for (String file : isWhole(volume, FILES.getFirst()) ? FILES.reversed() : FILES) {
      volume.write(file, 0, encode());
      volume.sync(file);
      volume.release(file);
      volume.syncNames();
    }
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
    if (stored.lanes != lanes) {
      throw refusal("it has %d lanes a home, not %d".formatted(stored.lanes, lanes));
    }
  }

  private static IOException refusal(String reason) {
    return new IOException(reason + ". Give this replica its own folder, or an empty one");
  }

  ByteBuffer encode() {
    String names = String.join("\n", cluster, region, replica);
    byte[] text = names.getBytes(UTF_8);
    return Envelope.wrap(8 + text.length, out -> out.putInt(format).putInt(lanes).put(text));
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
    int lanes = body.get().getInt();
    // Releases before 0.6.0 list the other replicas after these three names.
    List<String> names = UTF_8.decode(body.get()).toString().lines().toList();
    return Optional.of(new Identity(format, names.get(0), names.get(1), names.get(2), lanes));
  }
}
