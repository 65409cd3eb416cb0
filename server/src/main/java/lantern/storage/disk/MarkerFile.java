package lantern.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.InstantSource;
import java.util.Set;

/**
 * A marker in a memory-backed file. It also names its own inode and the kernel's boot, so that a
 * copy of it names no frame. It is set by one small write, which a kill cannot tear.
 */
final class MarkerFile implements Marker {
  private static final int BYTES = 4 * Long.BYTES;
  private static final long READ_BOOT_EVERY_MILLIS = 1_000;

  private final FileChannel channel;
  private final InstantSource wallClock;
  private final Boot.Source boots;
  private final long inode;
  private final long bootId;
  private long token = NO_TOKEN;
  private long bootedAtSeconds;
  private long readAtMillis = Long.MAX_VALUE / 2;

  private MarkerFile(FileChannel channel, long inode, InstantSource wallClock, Boot.Source boots)
      throws IOException {
    this.channel = channel;
    this.inode = inode;
    this.wallClock = wallClock;
    this.boots = boots;
    Boot boot = boots.read();
    bootId = boot.id();
    bootedAtSeconds = boot.atSeconds();
    var found = ByteBuffer.allocate(BYTES);
    int length = channel.read(found, 0);
    if (length == BYTES && found.getLong(8) == inode && found.getLong(16) == bootId) {
      token = found.getLong(0);
      bootedAtSeconds = found.getLong(24);
    } else if (length == Long.BYTES) {
      token = found.getLong(0); // Format 1 stored the token alone.
    }
    set(token); // Takes its page now, so that no later write can lack room.
  }

  /** Opens the marker in a folder that other users may share, unless one of them made it. */
  static Marker open(Path path, Path ownFile, InstantSource wallClock, Boot.Source boots)
      throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    var channel = FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), ownerOnly);
    try {
      if (!Files.getOwner(path).equals(Files.getOwner(ownFile))) {
        throw new IOException(path + " belongs to another user");
      }
      return new MarkerFile(channel, (long) Files.getAttribute(path, "unix:ino"), wallClock, boots);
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
    var out = ByteBuffer.allocate(BYTES).putLong(token).putLong(inode).putLong(bootId);
    channel.write(out.putLong(bootedAtSeconds).flip(), 0);
    this.token = token;
  }

  /** Asking the kernel is slow, so that is done once a second, and when the wall clock is set. */
  @Override
  public boolean noticesRevert() throws IOException {
    long nowMillis = wallClock.millis();
    if (Math.abs(nowMillis - readAtMillis) < READ_BOOT_EVERY_MILLIS) return false;
    Boot boot = boots.read();
    boolean isReverted = boot.showsRevertSince(bootedAtSeconds);
    readAtMillis = nowMillis;
    bootedAtSeconds = boot.atSeconds();
    return isReverted;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
