package lantern.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/**
 * How far the write-ahead log has come, kept on the machine's system disk. Unlike the {@link
 * Marker} it outlives a reboot, so it shows that the data volume went back to a snapshot meanwhile.
 * It may lag or be lost, so it never proves a log current.
 */
interface Odometer extends Closeable {
  /** For a machine with nowhere to keep one. */
  Odometer ABSENT =
      new Odometer() {
        @Override
        public long reading() {
          return 0;
        }

        @Override
        public void set(long distance) {}
      };

  /** A {@link WriteAheadLog#distance} that was synced in this folder, or 0. */
  long reading();

  /** It neither waits nor fails. */
  void set(long distance);

  @Override
  default void close() throws IOException {}
}
