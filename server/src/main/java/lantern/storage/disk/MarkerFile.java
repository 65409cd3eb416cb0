package lantern.storage.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.List;

/**
 * A marker in a memory-backed file. It also names its own inode and the kernel's boot, so that a
 * copy of it names no frame. Nor does a backup that is written over it: the marker holds its own
 * change time, which every write moves and no tool can put back. So it is itself set through a
 * mapping, which leaves that time alone.
 */
final class MarkerFile implements Marker {
  private static final int TOKEN = 0;
  private static final int INODE = 8;
  private static final int BOOT_ID = 16;
  private static final int BOOTED_AT = 24;
  private static final int CHANGED_AT = 32;
  private static final int BYTES = 40;

  /** In place of a change time that is yet to be stored, or that an older release left out. */
  private static final long UNSEALED = 0;

  private static final long READ_BOOT_EVERY_MILLIS = 1_000;

  private final Path path;
  private final Path arrivals;
  private final FileChannel channel;
  private final ByteBuffer mapped;
  private final InstantSource wallClock;
  private final Boot.Source boots;
  private final long inode;
  private final long bootId;
  private long token = NO_TOKEN;
  private long bootedAtSeconds;
  private boolean isSealDue;
  private long readAtMillis = Long.MAX_VALUE / 2;

  private MarkerFile(
      Path path, Path arrivals, FileChannel channel, InstantSource wallClock, Boot.Source boots)
      throws IOException {
    this.path = path;
    this.arrivals = arrivals;
    this.channel = channel;
    this.inode = (long) Files.getAttribute(path, "unix:ino");
    this.wallClock = wallClock;
    this.boots = boots;
    Boot boot = boots.read();
    bootId = boot.id();
    bootedAtSeconds = boot.atSeconds();
    var found = ByteBuffer.allocate(BYTES);
    int length = channel.read(found, 0);
    if (found.getLong(INODE) == inode && found.getLong(BOOT_ID) == bootId) {
      long sealed = found.getLong(CHANGED_AT);
      if (sealed == UNSEALED || sealed == changedAt()) token = found.getLong(TOKEN);
      bootedAtSeconds = found.getLong(BOOTED_AT);
    } else if (length == Long.BYTES) {
      token = found.getLong(TOKEN); // Format 1 stored the token alone.
    }
    writeUnsealed();
    mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    set(token);
  }

  /**
   * Opens the marker in a folder that other users may share, unless one of them made it.
   *
   * @param ownFile one that this user made, at the top of the data folder
   */
  static Marker open(Path path, Path ownFile, InstantSource wallClock, Boot.Source boots)
      throws IOException {
    var channel = PrivateFile.open(path, ownFile);
    try {
      return new MarkerFile(path, ownFile.resolveSibling(Arrivals.FILE), channel, wallClock, boots);
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  @Override
  public long token() {
    return token;
  }

  @Override
  public void set(long token) throws IOException {
    this.token = token;
    // This takes its page. A store to a file that is empty, or has no room, would be fatal.
    if (channel.size() < BYTES) writeUnsealed();
    fill(mapped);
    if (isSealDue) seal();
  }

  @Override
  public boolean noteArrival(List<Long> lastTokens) {
    return Arrivals.add(arrivals, lastTokens).contains(token);
  }

  private void writeUnsealed() throws IOException {
    channel.write(fill(ByteBuffer.allocate(BYTES)), 0);
    isSealDue = true;
  }

  /** Each field is one aligned store, which a kill cannot tear. */
  private ByteBuffer fill(ByteBuffer out) {
    out.putLong(INODE, inode).putLong(BOOT_ID, bootId).putLong(TOKEN, token);
    return out.putLong(BOOTED_AT, bootedAtSeconds);
  }

  /** Done again now and then, since a page that returns from swap moves the time too. */
  private void seal() {
    isSealDue = false;
    try {
      mapped.putLong(CHANGED_AT, changedAt());
    } catch (IOException deleted) {
      // The next start finds no marker, and counts as a reboot.
    }
  }

  private long changedAt() throws IOException {
    return ((FileTime) Files.getAttribute(path, "unix:ctime")).to(NANOSECONDS);
  }

  /** Asking the kernel is slow, so that is done once a second, and when the wall clock is set. */
  @Override
  public boolean noticesRevert() throws IOException {
    long nowMillis = wallClock.millis();
    if (Math.abs(nowMillis - readAtMillis) < READ_BOOT_EVERY_MILLIS) return false;
    Boot boot = boots.read();
    boolean isReverted = boot.showsRevertSince(bootedAtSeconds);
    readAtMillis = nowMillis;
    isSealDue = true;
    bootedAtSeconds = boot.atSeconds();
    return isReverted;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
