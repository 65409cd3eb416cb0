package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import lantern.base.log.Room;

/**
 * Watches the free space, and holds a reserve that keeps no-op entries and elections going without
 * it.
 */
final class FreeSpace {
  static final String RESERVE_FILE = "reserve";

  private static final long MIB = 1 << 20;
  private static final int RESERVE_RETRY_CHECKS = 100;

  private final Volume volume;
  private final DiskHealth health;
  private final int reserveBytes;
  private volatile Room measured = Room.PLENTY;
  private volatile long freeBytes;
  private boolean hasReserve;
  private int checksUntilRetry;

  FreeSpace(Volume volume, DiskHealth health, int reserveBytes) throws IOException {
    this.volume = volume;
    this.health = health;
    this.reserveBytes = reserveBytes;
    hasReserve = volume.read(RESERVE_FILE, reserveBytes - 1L, 1).hasRemaining();
  }

  /** A level is left only with half as much again as it is entered at, so it does not flap. */
  static Room judge(Room before, long freeBytes, long totalBytes) {
    long fullBelow = Math.clamp(totalBytes / 50, 48 * MIB, 1024 * MIB);
    long shortBelow = Math.clamp(totalBytes / 10, 128 * MIB, 4096 * MIB);
    if (freeBytes < (before == Room.FULL ? fullBelow * 3 / 2 : fullBelow)) return Room.FULL;
    if (freeBytes < (before == Room.PLENTY ? shortBelow : shortBelow * 3 / 2)) return Room.SHORT;
    return Room.PLENTY;
  }

  /** A disk that refuses writes is full whatever it says of itself, as under a quota. */
  Room room() {
    return health.isFailing() ? Room.FULL : measured;
  }

  long freeBytes() {
    return freeBytes;
  }

  void check() throws IOException {
    freeBytes = volume.freeBytes();
    Room now = judge(measured, freeBytes, volume.totalBytes());
    if (now != measured) {
      var level = now == Room.PLENTY ? System.Logger.Level.INFO : System.Logger.Level.WARNING;
      DiskHealth.LOG.log(level, "Disk room is {0}, with {1} MiB free", now, freeBytes / MIB);
    }
    measured = now;
    if (room() == Room.FULL) {
      if (hasReserve) releaseReserve();
    } else if (!hasReserve && --checksUntilRetry < 0) {
      takeReserve();
    }
  }

  private void takeReserve() throws IOException {
    var zeros = ByteBuffer.allocate(Math.min(reserveBytes, 256 << 10));
    try {
      for (long at = 0; at < reserveBytes; at += zeros.capacity()) {
        volume.write(RESERVE_FILE, at, zeros);
      }
      volume.release(RESERVE_FILE);
      hasReserve = true;
    } catch (IOException noRoom) {
      releaseReserve();
    }
  }

  private void releaseReserve() throws IOException {
    volume.delete(RESERVE_FILE);
    hasReserve = false;
    checksUntilRetry = RESERVE_RETRY_CHECKS;
  }
}
