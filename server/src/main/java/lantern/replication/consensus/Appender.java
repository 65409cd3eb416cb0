package lantern.replication.consensus;

import lantern.base.log.Entry;
import lantern.base.log.Room;
import lantern.replication.history.Lineage;

/** The right to write a lane, for the current turn only. */
public interface Appender {
  /**
   * Whether a batch may be written now.
   *
   * @param overlaps it need not wait for all that was written to commit
   */
  boolean isReady(boolean overlaps, long nowNanos);

  /** The room that a majority of the home has. Other regions' disks play no part. */
  Room room();

  /** That of the newest configuration. */
  Lineage lineage();

  /** Writes the next entry, when ready. With no events, its commit still proves who leads. */
  Entry write(int eventCount, byte[] body, long nowNanos);

  /** A batch is likely to follow shortly, so the latest commit can travel with it. */
  void expectBatch();
}
