package lantern.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Makes the changes of all home lanes durable with one write and one fsync a round.
 *
 * <p>Two files take turns. A lap overwrites the older one, which spares the fsync any metadata, and
 * begins with a frame that needs no earlier one. Each frame has a random token and names the token
 * before it, so what is left of an earlier lap is never taken for more. One thread at a time.
 */
final class Journal {
  static final List<String> FILES = List.of("journal-a", "journal-b");

  private static final int FRAME_HEADER_BYTES = 3 * Long.BYTES;

  private final Volume volume;
  private final Marker marker;
  private final RandomGenerator random;
  private final long lapLimitBytes;
  private final Map<Integer, LaneChange> found = new HashMap<>();
  private long lap;
  private long token = Marker.NO_TOKEN;
  private long offset;
  private long lapStartBytes;
  private boolean isProven;
  private boolean needsLap = true;
  private boolean isCurrentFileSure = true;
  private int namedFiles;
  private volatile long longestLapBytes;

  /**
   * Reads the newest lap whose first frame is whole, up to its first frame that is not.
   *
   * @param lapLimitBytes ends a lap that no checkpoint has ended sooner
   */
  Journal(Volume volume, Marker marker, RandomGenerator random, long lapLimitBytes)
      throws IOException {
    this.lapLimitBytes = lapLimitBytes;
    this.volume = volume;
    this.marker = marker;
    this.random = random;
    boolean aIsNewer = claimedLap(FILES.getFirst()) > claimedLap(FILES.getLast());
    for (String file : aIsNewer ? FILES : FILES.reversed()) {
      if (offset == 0) replay(volume.readAll(file));
    }
    isCurrentFileSure = offset == 0;
    // Only a proven journal may lend the marker's word to the lap that replaces it.
    token = isProven ? marker.token() : Marker.NO_TOKEN;
  }

  /** Whether it held, on opening, every frame that was ever reported as synced. */
  boolean isProven() {
    return isProven;
  }

  /** Hands over, once, all that was found on opening, by lane number. */
  Map<Integer, LaneChange> takeFound() {
    var taken = Map.copyOf(found);
    found.clear();
    return taken;
  }

  long usedBytes() {
    return FILES.size() * longestLapBytes;
  }

  /** Asks for a new lap, because the segments now hold most of this one. */
  void endLap() {
    needsLap = true;
  }

  /** Syncs what the lanes have changed, and tells them. Returns whether there was anything. */
  boolean sync(List<StoredLane> lanes) throws IOException {
    boolean startsLap = needsLap || offset - lapStartBytes > lapLimitBytes;
    var changes = new ArrayList<LaneChange>();
    for (StoredLane lane : lanes) lane.takeChange(startsLap).ifPresent(changes::add);
    if (changes.isEmpty()) return false;

    needsLap = true; // After a failure this file cannot be trusted with more.
    long nextToken = random.nextLong() | 1;
    ByteBuffer frame = frame(startsLap ? lap + 1 : lap, nextToken, changes);
    if (startsLap) startLap(frame);
    else append(frame);
    marker.set(nextToken);
    token = nextToken;
    needsLap = false;
    longestLapBytes = Math.max(longestLapBytes, offset);
    for (LaneChange change : changes) lanes.get(change.lane()).synced(change);
    return true;
  }

  /**
   * Makes what was read on opening durable, before anything is deleted or overwritten on its word.
   * The last process may have died before its fsync, or just after one that failed.
   */
  void settle() throws IOException {
    if (isCurrentFileSure) return;
    volume.write(file(lap), 0, volume.read(file(lap), 0, (int) offset));
    volume.sync(file(lap));
    volume.syncNames();
    isCurrentFileSure = true;
  }

  private void startLap(ByteBuffer frame) throws IOException {
    settle();
    volume.write(file(lap + 1), 0, frame);
    volume.sync(file(lap + 1));
    if (namedFiles < FILES.size()) {
      volume.syncNames();
      namedFiles++;
    }
    lap++;
    offset = frame.remaining();
    lapStartBytes = offset;
  }

  private void append(ByteBuffer frame) throws IOException {
    volume.write(file(lap), offset, frame);
    volume.sync(file(lap));
    offset += frame.remaining();
  }

  private ByteBuffer frame(long frameLap, long nextToken, List<LaneChange> changes) {
    int bytes = FRAME_HEADER_BYTES;
    for (LaneChange change : changes) bytes += change.sizeBytes();
    return Envelope.wrap(
        bytes,
        out -> {
          out.putLong(frameLap).putLong(token).putLong(nextToken);
          changes.forEach(change -> change.encode(out));
        });
  }

  private long claimedLap(String file) throws IOException {
    ByteBuffer start = volume.read(file, Envelope.HEADER_BYTES, Long.BYTES);
    return start.remaining() == Long.BYTES ? start.getLong() : 0;
  }

  private void replay(ByteBuffer file) throws IOException {
    long marked = marker.token();
    for (var next = Envelope.open(file); next.isPresent(); next = Envelope.open(file)) {
      ByteBuffer frame = next.get();
      long frameLap = frame.getLong();
      long previousToken = frame.getLong();
      if (offset > 0 && (frameLap != lap || previousToken != token)) return;
      lap = frameLap;
      token = frame.getLong();
      offset = file.position();
      isProven |= marked != Marker.NO_TOKEN && (marked == token || marked == previousToken);
      while (frame.hasRemaining()) {
        var change = LaneChange.decode(frame);
        found.merge(change.lane(), change, LaneChange::absorb);
      }
    }
  }

  private static String file(long lap) {
    return FILES.get((int) (lap % FILES.size()));
  }
}
