package lantern.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import lantern.base.topic.Epoch;

/**
 * How far this replica has held each history of its home's lanes, kept on the machine's system
 * disk. Unlike the {@link Marker} it outlives a reboot, so it shows that the data volume went back
 * to a snapshot meanwhile. It may lag or be lost, so it never proves a log current.
 */
interface RollbackGuard extends Closeable {
  /** For a machine with nowhere to keep one. */
  RollbackGuard ABSENT =
      new RollbackGuard() {
        @Override
        public Reading reading(History history) {
          return Reading.NONE;
        }

        @Override
        public long furthestDistance() {
          return 0;
        }

        @Override
        public void set(History history, Reading reading) {}

        @Override
        public GuardState state() {
          return GuardState.UNWRITABLE;
        }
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

  /** Among all its readings, which may be of several volumes. */
  long furthestDistance();

  /**
   * Whether, on opening, this replica had last worked on another copy of this folder, as in a
   * drill. Each copy has its own marker, which then proves nothing.
   */
  default boolean isSuperseded() {
    return false;
  }

  /** Any thread. */
  default GuardState state() {
    return GuardState.ON;
  }

  /** It neither waits nor fails. */
  void set(History history, Reading reading);

  /**
   * Waits until what was set would outlive the process, unless the system disk is slow or fails.
   */
  default void awaitWrite() {}

  /**
   * Moves the reading of a history that a log has left just past that position, so that a volume
   * from its last moment is short too. One that had gone further keeps its reading.
   */
  default void end(History left, long lastPosition, Reading now) {
    set(left, reading(left).orFurther(new Reading(lastPosition + 1, now.term, now.distance)));
  }

  @Override
  default void close() throws IOException {}
}
