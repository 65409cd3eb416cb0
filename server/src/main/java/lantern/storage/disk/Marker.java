package lantern.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import lantern.base.cluster.ReplicaId;

/**
 * Names the last write-ahead log frame that was reported as synced, in storage that outlives the
 * process but neither a reboot nor a trip through a backup. A write-ahead log that holds that frame
 * is current.
 */
interface Marker extends Closeable {
  /** No frame has this token. */
  long NO_TOKEN = 0;

  /** For a machine with no memory-backed storage, where nothing is ever proven. */
  Marker ABSENT =
      new Marker() {
        @Override
        public long token() {
          return NO_TOKEN;
        }

        @Override
        public void set(long token) {}
      };

  long token() throws IOException;

  void set(long token) throws IOException;

  /**
   * Whether the whole machine may have gone back to a snapshot, memory and all, since this was last
   * asked or set. It is cheap enough to ask before each sync.
   */
  default boolean noticesRevert() throws IOException {
    return false;
  }

  /**
   * Notes the frames that end a log which lacks the marked one, or has no marker. Returns whether
   * it held the marked one when it was opened elsewhere, before.
   */
  default boolean noteArrival(List<Long> lastTokens) {
    return false;
  }

  @Override
  default void close() throws IOException {}

  /** Where a folder's marker lies, in a place outside it. */
  static Path path(Path place, Path folder, ReplicaId self) throws IOException {
    byte[] name = (folder.toRealPath() + "\n" + self).getBytes(UTF_8);
    return place.resolve("lantern-" + UUID.nameUUIDFromBytes(name));
  }
}
