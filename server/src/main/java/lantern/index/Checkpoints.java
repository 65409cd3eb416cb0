package lantern.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import lantern.disk.Volume;

/**
 * A lane's heads on disk: the last two copies, each a series of pieces with their lengths. The
 * older one serves when a power loss leaves the log shorter than the newer.
 */
final class Checkpoints {
  private static final System.Logger LOG = System.getLogger(Checkpoints.class.getName());

  private static final String NEWER = "newer.heads";
  private static final String OLDER = "older.heads";
  private static final String UNFINISHED = "heads.unfinished";

  static final List<String> NEWEST_FIRST = List.of(NEWER, OLDER);

  private final Volume folder;

  Checkpoints(Volume folder) {
    this.folder = folder;
  }

  /** Empty if the file is missing or damaged. */
  Optional<HeadsReader.Copy> read(String file) {
    var reader = new HeadsReader();
    try {
      for (long at = 0, endOfPieces = folder.size(file) - Integer.BYTES; at < endOfPieces; ) {
        int length = ByteBuffer.wrap(readFully(file, at, Integer.BYTES)).getInt();
        at += Integer.BYTES;
        var piece = readFully(file, at, Math.clamp(length, 0, HeadsWriter.MAX_PIECE_BYTES));
        if (!reader.add(piece)) throw new IOException("a piece is damaged");
        at += length;
      }
    } catch (NoSuchFileException absent) {
      // A young lane has none.
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "Cannot read {0}/{1}: {2}", folder, file, e);
    }
    return reader.finish();
  }

  /** Writes a copy durably. False if its table was discarded meanwhile. */
  boolean write(HeadsWriter heads) throws IOException {
    try {
      folder.delete(UNFINISHED);
      long at = 0;
      for (var piece = heads.next(); piece.isPresent(); piece = heads.next()) {
        if (piece.get().length == 0) return false;
        at += write(at, piece.get());
      }
      write(at, new byte[0]);
      folder.sync(UNFINISHED);
      folder.rename(NEWER, OLDER);
      if (!folder.rename(UNFINISHED, NEWER)) throw new NoSuchFileException(UNFINISHED);
    } finally {
      folder.delete(UNFINISHED);
    }
    folder.syncNames();
    return true;
  }

  private int write(long at, byte[] piece) throws IOException {
    var out = ByteBuffer.allocate(Integer.BYTES + piece.length).putInt(piece.length).put(piece);
    folder.write(UNFINISHED, at, out.flip());
    return out.limit();
  }

  private byte[] readFully(String file, long at, int length) throws IOException {
    byte[] bytes = new byte[length];
    var found = folder.read(file, at, length);
    if (found.remaining() < length) throw new IOException("it is cut short");
    found.get(bytes);
    return bytes;
  }
}
