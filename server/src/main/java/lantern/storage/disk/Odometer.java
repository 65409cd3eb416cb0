package lantern.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import lantern.base.topic.Epoch;

/**
 * How far this replica has held each history of its home's lanes, kept on the machine's system
 * disk. Unlike the {@link Marker} it outlives a reboot, so it shows that the data volume went back
 * to a snapshot meanwhile. It may lag or be lost, so it never proves a log current.
 */
interface Odometer extends Closeable {
  /** For a machine with nowhere to keep one. */
  Odometer ABSENT =
      new Odometer() {
        @Override
        public Reading reading(History history) {
          return Reading.NONE;
        }

        @Override
        public void set(History history, Reading reading) {}
      };

  /** Its epoch is random, so no other folder's log is mistaken for it, wherever either lies. */
  record History(int lane, Epoch epoch) {}

  /**
   * Where a log stood once it was synced.
   *
   * @param distance its folder's {@link WriteAheadLog#distance}
   */
  record Reading(long position, long term, long distance) {
    static final Reading NONE = new Reading(0, 0, 0);

    /** A sound log may drop entries, but neither its term nor its distance ever falls. */
    boolean isBehind(Reading other) {
      return position < other.position && (term < other.term || distance < other.distance);
    }

    Reading orFurther(Reading other) {
      return other.position > position ? other : this;
    }
  }

  Reading reading(History history);

  /** It neither waits nor fails. */
  void set(History history, Reading reading);

  @Override
  default void close() throws IOException {}
}
