package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import lantern.base.log.Room;
import lantern.base.log.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Watches the free space, and says who may use the last of it. Events expire only while no-op
 * entries commit, and are deleted only after a checkpoint, so those two are the last to be refused.
 * A reserve file keeps their room from other programs. The writer thread changes it; any may ask.
 */
final class FreeSpace {
  static final String RESERVE_FILE = "reserve";

  private static final long MIB = 1 << 20;
  private static final int RESERVE_RETRY_CHECKS = 100;

  /** About ten seconds. */
  private static final int CHECKS_PER_RELEASE = 100;

  /** The first halving takes a minute. */
  private static final int RELEASES_TO_HALVE = 6;

  private final Volume volume;
  private final DiskHealth health;
  private final int reserveBytes;
  private volatile Room measured = Room.PLENTY;
  private volatile long freeBytes;
  private volatile long totalBytes;
  private volatile long fullBelowBytes;
  private volatile long walBytes;
  private volatile long reservedBytes;
  private volatile @Nullable Scratch borrower;
  private long lentBytes;
  private int checksUntilRetry;
  private long checksWhileFull;
  private long keptAtFirstBytes;

  FreeSpace(Volume volume, DiskHealth health, int reserveBytes) throws IOException {
    this.volume = volume;
    this.health = health;
    this.reserveBytes = reserveBytes;
    reservedBytes = volume.list().contains(RESERVE_FILE) ? volume.size(RESERVE_FILE) : 0;
  }

  /** A level is left only with half as much again as it is entered at, so it does not flap. */
  static Room judge(Room before, long freeBytes, long totalBytes, long reserveBytes) {
    long fullBelow = fullBelow(totalBytes, reserveBytes);
    long shortBelow = shortBelow(totalBytes, reserveBytes);
    if (freeBytes < (before == Room.FULL ? fullBelow * 3 / 2 : fullBelow)) return Room.FULL;
    if (freeBytes < (before == Room.PLENTY ? shortBelow : shortBelow * 3 / 2)) return Room.SHORT;
    return Room.PLENTY;
  }

  private static long shortBelow(long totalBytes, long reserveBytes) {
    return Math.clamp(totalBytes / 10, 8 * reserveBytes, 4096 * MIB);
  }

  private static long fullBelow(long totalBytes, long reserveBytes) {
    return Math.clamp(totalBytes / 50, 3 * reserveBytes, 1024 * MIB);
  }

  /** A disk that refuses writes is full whatever it says of itself, as under a quota. */
  Room room() {
    return health.isFailing() ? Room.FULL : measured;
  }

  /** Other programs' files alone do not make it so, while the logs have room to double. */
  boolean isHalfFull(long logBytes) {
    boolean mayDouble = freeBytes - shortBelow(totalBytes, reserveBytes) > logBytes;
    return room() != Room.PLENTY || (freeBytes < totalBytes / 2 && !mayDouble);
  }

  boolean hasAnyReserve() {
    return reservedBytes > 0;
  }

  long freeBytes() {
    return freeBytes;
  }

  /**
   * Whether a lane may take more from other replicas. Other homes' lanes stop first. The home's go
   * on while the reserve is all that is left, since a voter that falls behind is no spare.
   *
   * @param waitingBytes what has been taken, and is yet to be written
   */
  boolean hasRoom(boolean isHome, long waitingBytes) {
    return freeBytes - waitingBytes > (isHome ? reserveBytes / 2 : fullBelowBytes * 2 / 3);
  }

  /** From the write-ahead log's thread: what its next rotation will need beyond its files. */
  void keepForWal(long bytes) {
    walBytes = bytes;
  }

  /** Counts bytes that are about to go into a segment, unless a trim may need their room. */
  void spend(long bytes) throws IOException {
    long left = freeBytes - bytes;
    if (left < Math.max(reserveBytes / 8, walBytes)) throw new IOException("the disk is full");
    freeBytes = left;
  }

  /** What it takes counts as free when the level is judged. */
  void lendTo(Scratch scratch) {
    borrower = scratch;
  }

  /** The borrower may have all the room that would not make the disk full. */
  void limitLoan(long waitingBytes) {
    if (borrower instanceof Scratch scratch) {
      scratch.limitTo(Math.max(0, freeBytes + lentBytes - waitingBytes - fullBelowBytes));
    }
  }

  private long borrowedBytes() {
    return borrower instanceof Scratch scratch ? scratch.takenBytes() : 0;
  }

  void check() throws IOException {
    totalBytes = volume.totalBytes();
    long lentBefore = borrowedBytes();
    freeBytes = volume.freeBytes();
    lentBytes = Math.min(lentBefore, borrowedBytes());
    fullBelowBytes = fullBelow(totalBytes, reserveBytes);
    Room now = judge(measured, freeBytes + lentBytes, totalBytes, reserveBytes);
    if (now != measured) {
      var level = now == Room.PLENTY ? System.Logger.Level.INFO : System.Logger.Level.WARNING;
      DiskHealth.LOG.log(level, "Disk room is {0}, with {1} MiB free", now, freeBytes / MIB);
    }
    measured = now;
    if (room() == Room.FULL) {
      if (checksWhileFull % CHECKS_PER_RELEASE == 0) release(checksWhileFull / CHECKS_PER_RELEASE);
      checksWhileFull++;
    } else {
      checksWhileFull = 0;
      if (reservedBytes < reserveBytes && --checksUntilRetry < 0) takeReserve();
    }
  }

  /**
   * A program that is filling the disk takes whatever is given up. So the last quarter trickles out
   * ever more slowly, and some is left when that program stops. Room that stays free shows that it
   * has, and is matched with as much again. In case it has only paused, half is still kept.
   */
  private void release(long round) throws IOException {
    if (round == 0) keptAtFirstBytes = Math.min(reservedBytes / 2, reserveBytes / 4);
    if (!hasAnyReserve()) return;
    long age = RELEASES_TO_HALVE + round;
    long least = keptAtFirstBytes * RELEASES_TO_HALVE / age / 2;
    long trickled = reservedBytes * (age - 1) / age;
    cutReserve(round == 0 ? keptAtFirstBytes : Math.max(least, trickled - freeBytes));
  }

  private void takeReserve() throws IOException {
    var zeros = ByteBuffer.allocate(Math.min(reserveBytes, 256 << 10));
    try {
      for (long at = 0; at < reserveBytes; at += zeros.capacity()) {
        volume.write(RESERVE_FILE, at, zeros);
      }
      volume.release(RESERVE_FILE);
      reservedBytes = reserveBytes;
    } catch (IOException noRoom) {
      cutReserve(reservedBytes);
    }
  }

  private void cutReserve(long bytes) throws IOException {
    if (bytes == 0) volume.delete(RESERVE_FILE);
    else volume.truncate(RESERVE_FILE, bytes);
    reservedBytes = bytes;
    checksUntilRetry = RESERVE_RETRY_CHECKS;
    freeBytes = volume.freeBytes();
  }
}
