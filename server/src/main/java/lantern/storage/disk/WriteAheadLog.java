package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Makes the changes of all home lanes durable with one write and one fsync a round.
 *
 * <p>It rotates between two files. A rotation overwrites the older one in place, which spares the
 * fsync any metadata, and begins with a frame that needs no earlier one. Each frame has a random
 * token and names the token before it, so stale bytes further on are never taken for frames. They
 * are erased as the log leaves the file, since they may hold expired events. One thread at a time.
 */
final class WriteAheadLog {
  static final List<String> FILES = List.of("journal-a", "journal-b");

  private static final int FRAME_HEADER_BYTES = 3 * Long.BYTES;
  private static final int ERASE_BYTES_AT_A_TIME = 256 << 10;

  private final Volume volume;
  private final Marker marker;
  private final RandomGenerator random;
  private final long rotateAtBytes;
  private final Map<Integer, WalRecord> found = new HashMap<>();

  /** Each file holds only zeros from here on. */
  private final Map<String, Long> erasedFrom = new HashMap<>();

  /** Each file's size, without what a failed write has added. */
  private final Map<String, Long> heldBytes = new HashMap<>();

  private long rotation;
  private long rotationToPass;
  private long token = Marker.NO_TOKEN;
  private long offset;
  private long firstFrameBytes;
  private List<Long> lastTokens = List.of();
  private boolean isProven;
  private final boolean hasGoneBack;
  private boolean mustRotate = true;
  private boolean isCurrentFileSure = true;
  private boolean areFilesNamed;
  private volatile long longestFileBytes;
  private DiskHealth.Attempt beforeReporting = () -> {};

  /**
   * Reads the newest file whose first frame is whole, up to its first frame that is not.
   *
   * @param rotateAtBytes the size at which it rotates, if no checkpoint has made it do so sooner
   */
  WriteAheadLog(Volume volume, Marker marker, RandomGenerator random, long rotateAtBytes)
      throws IOException {
    this.rotateAtBytes = rotateAtBytes;
    this.volume = volume;
    this.marker = marker;
    this.random = random;
    boolean aIsNewer = claimedRotation(FILES.getFirst()) > claimedRotation(FILES.getLast());
    for (String file : aIsNewer ? FILES : FILES.reversed()) {
      if (offset == 0) replay(volume.readAll(file));
    }
    List<String> present = volume.list();
    for (String file : FILES) erasedFrom.put(file, present.contains(file) ? volume.size(file) : 0);
    heldBytes.putAll(erasedFrom);
    longestFileBytes = Collections.max(heldBytes.values());
    isCurrentFileSure = offset == 0;
    boolean hasMoved = !isProven && offset > 0 && marker.noteArrival(lastTokens);
    hasGoneBack = !isProven && !hasMoved && marker.token() != Marker.NO_TOKEN;
    // The next frame names the marker's token, and so stays proven if the process dies before the
    // marker is set. A log that was not proven must not become so in that way.
    token = isProven ? marker.token() : Marker.NO_TOKEN;
  }

  /** Whether any whole frame of either file shows that a home lane has had an entry. */
  static boolean showsAnEntry(Volume volume) throws IOException {
    for (String name : FILES) {
      ByteBuffer file = volume.readAll(name);
      while (Envelope.open(file).orElse(null) instanceof ByteBuffer frame) {
        frame.position(frame.position() + FRAME_HEADER_BYTES);
        while (frame.hasRemaining()) if (WalRecord.decode(frame).lastPosition() > 0) return true;
      }
    }
    return false;
  }

  /** Whether it held, on opening, every frame that was ever reported as synced. */
  boolean isProven() {
    return isProven;
  }

  /** Whether it is known to have lacked a frame that was reported as synced. */
  boolean hasGoneBack() {
    return hasGoneBack;
  }

  /** Grows with every frame that is synced, for as long as the folder lasts. */
  long distance() {
    return (rotation << Integer.SIZE) + offset;
  }

  /** Has the first frame that it writes lie beyond a distance that another volume has reached. */
  void startBeyond(long distance) {
    rotationToPass = distance >> Integer.SIZE;
  }

  /** It skips rotations in pairs, so that the two files still take turns. */
  private long nextRotation() {
    return rotation + 1 + 2 * Math.ceilDiv(Math.max(0, rotationToPass - rotation), 2);
  }

  /** Hands over, once, all that was found on opening, by lane number. */
  Map<Integer, WalRecord> takeFound() {
    var taken = Map.copyOf(found);
    found.clear();
    return taken;
  }

  long usedBytes() {
    return FILES.size() * longestFileBytes;
  }

  /** What a restart would read. A rotation writes no more, but for what has changed since. */
  long liveBytes() {
    return offset;
  }

  /** A backlog has made its files much larger than they usually are. */
  boolean isSwollen() {
    return longestFileBytes > 2 * rotateAtBytes;
  }

  /** Asks for a rotation, because the segments now hold most of the current file. */
  void rotateSoon() {
    mustRotate = true;
  }

  /** Has this done once the next frame is on disk. No sync succeeds until it has. */
  void beforeReporting(DiskHealth.Attempt work) {
    beforeReporting = work;
  }

  /** Syncs what the lanes have changed, and tells them. Returns whether there was anything. */
  boolean sync(List<DiskLog> lanes, Runnable onceDurable) throws IOException {
    boolean rotates = mustRotate || offset - firstFrameBytes > rotateAtBytes;
    var changes = new ArrayList<WalRecord>();
    for (DiskLog lane : lanes) lane.takeRecord(rotates).ifPresent(changes::add);
    if (changes.isEmpty()) return false;

    mustRotate = true; // After a failure this file cannot be trusted with more.
    if (rotates) leaveFile();
    long nextToken = random.nextLong() | 1;
    ByteBuffer frame = frame(rotates ? nextRotation() : rotation, nextToken, changes);
    if (rotates) rotate(frame);
    else append(frame);
    beforeReporting.run();
    beforeReporting = () -> {};
    marker.set(nextToken);
    token = nextToken;
    mustRotate = false;
    longestFileBytes = Math.max(longestFileBytes, offset);
    onceDurable.run();
    for (WalRecord change : changes) lanes.get(change.lane()).synced(change);
    return true;
  }

  /**
   * Makes what was read on opening durable, before anything is deleted or overwritten on its word.
   * The last process may have died before its fsync, or just after one that failed.
   */
  void settle() throws IOException {
    if (isCurrentFileSure) return;
    volume.write(file(rotation), 0, volume.read(file(rotation), 0, (int) offset));
    volume.sync(file(rotation));
    volume.syncNames();
    isCurrentFileSure = true;
  }

  /**
   * Gives back room that a restart does not need. Later fsyncs are slower for a while.
   *
   * @param keptBytes each file keeps so much, if it has it
   */
  void shrink(long keptBytes) throws IOException {
    if (offset == 0) return;
    settle();
    cut(file(rotation + 1), keptBytes);
    cut(file(rotation), Math.max(offset, keptBytes));
    longestFileBytes = Collections.max(heldBytes.values());
  }

  private void cut(String file, long maxBytes) throws IOException {
    long sizeBytes = Math.min(maxBytes, heldBytes.getOrDefault(file, 0L));
    volume.truncate(file, sizeBytes);
    heldBytes.put(file, sizeBytes);
    erasedFrom.put(file, sizeBytes);
  }

  private void leaveFile() throws IOException {
    settle();
    eraseStaleEnd();
  }

  private void rotate(ByteBuffer frame) throws IOException {
    writeAndSync(file(rotation + 1), 0, frame);
    if (!areFilesNamed) {
      // Both exist from the first, so that a backup which is copied over a folder replaces both.
      volume.write(file(rotation), 0, ByteBuffer.allocate(0));
      volume.sync(file(rotation));
      volume.syncNames();
      areFilesNamed = true;
    }
    rotation = nextRotation();
    offset = frame.remaining();
    firstFrameBytes = offset;
  }

  private void append(ByteBuffer frame) throws IOException {
    writeAndSync(file(rotation), offset, frame);
    offset += frame.remaining();
  }

  private void writeAndSync(String file, long at, ByteBuffer frame) throws IOException {
    try {
      volume.write(file, at, frame);
    } catch (IOException failure) {
      erasedFrom.put(file, volume.size(file)); // Part of the frame may be there.
      throw failure;
    }
    erasedFrom.merge(file, at + frame.remaining(), Math::max);
    heldBytes.merge(file, at + frame.remaining(), Math::max);
    volume.sync(file);
  }

  /** With zeros, because a file that is cut short must grow again, which slows its fsyncs. */
  private void eraseStaleEnd() throws IOException {
    String file = file(rotation);
    long end = erasedFrom.getOrDefault(file, 0L);
    for (long at = offset; at < end; at += ERASE_BYTES_AT_A_TIME) {
      volume.write(file, at, ByteBuffer.allocate((int) Math.min(end - at, ERASE_BYTES_AT_A_TIME)));
    }
    erasedFrom.put(file, offset);
  }

  private ByteBuffer frame(long frameRotation, long nextToken, List<WalRecord> changes) {
    int bytes = FRAME_HEADER_BYTES;
    for (WalRecord change : changes) bytes += change.sizeBytes();
    return Envelope.fill(
        Staging.of(Envelope.HEADER_BYTES + bytes),
        out -> {
          out.putLong(frameRotation).putLong(token).putLong(nextToken);
          changes.forEach(change -> change.encode(out));
        });
  }

  private long claimedRotation(String file) throws IOException {
    ByteBuffer start = volume.read(file, Envelope.HEADER_BYTES, Long.BYTES);
    return start.remaining() == Long.BYTES ? start.getLong() : 0;
  }

  private void replay(ByteBuffer file) throws IOException {
    long marked = marker.token();
    for (var next = Envelope.open(file); next.isPresent(); next = Envelope.open(file)) {
      ByteBuffer frame = next.get();
      long frameRotation = frame.getLong();
      long previousToken = frame.getLong();
      if (offset > 0 && (frameRotation != rotation || previousToken != token)) return;
      rotation = frameRotation;
      token = frame.getLong();
      offset = file.position();
      lastTokens = List.of(token, previousToken);
      isProven |= marked != Marker.NO_TOKEN && (marked == token || marked == previousToken);
      while (frame.hasRemaining()) {
        var change = WalRecord.decode(frame);
        found.merge(change.lane(), change, WalRecord::absorb);
      }
    }
  }

  private static String file(long rotation) {
    return FILES.get((int) (rotation % FILES.size()));
  }
}
