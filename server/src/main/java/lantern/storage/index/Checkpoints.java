package lantern.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.storage.disk.ReadFailure;
import lantern.storage.disk.Volume;

/**
 * The last two copies of the heads that a lane has in memory. The older one serves when a power
 * loss leaves the log shorter than the newer.
 *
 * <pre>
 * file     = length:4 manifest (length:4 piece)* 0:4
 * manifest = checksum:4 2:1 (number:8 topics:8 checksum:8)*
 * </pre>
 *
 * The manifest names the files that hold the other heads. Disk format 1 had neither.
 */
final class Checkpoints {
  private static final System.Logger LOG = System.getLogger(Checkpoints.class.getName());

  private static final String NEWER = "newer.heads";
  private static final String OLDER = "older.heads";
  private static final String UNFINISHED = "heads.unfinished";

  static final List<String> NEWEST_FIRST = List.of(NEWER, OLDER);

  /** Where a piece has its version. */
  private static final byte MANIFEST = 2;

  private final Volume folder;
  private final HeadsStore store;

  Checkpoints(Volume folder, HeadsStore store) {
    this.folder = folder;
    this.store = store;
  }

  /** Empty if the file, or one that it names, is missing or damaged. Fails on any other error. */
  Optional<HeadsReader.Copy> read(String file) throws IOException {
    var reader = new HeadsReader(Long.MAX_VALUE);
    try {
      if (!folder.list().contains(file)) return Optional.empty();
      for (long at = 0, endOfPieces = folder.size(file) - Integer.BYTES; at < endOfPieces; ) {
        int length = ByteBuffer.wrap(readFully(file, at, Integer.BYTES)).getInt();
        at += Integer.BYTES;
        var piece = readFully(file, at, Math.clamp(length, 0, HeadsWriter.MAX_PIECE_BYTES));
        if (isManifest(piece)) store.open(reader.heads, idsIn(piece));
        else if (!reader.add(piece)) throw new ReadFailure.Damaged("a piece is damaged");
        at += length;
      }
    } catch (IOException e) {
      reader.heads.close();
      ReadFailure.refuseUnlessDamage(folder, file, e);
      LOG.log(System.Logger.Level.WARNING, "Cannot use {0}/{1}: {2}", folder, file, e);
    }
    return reader.finish();
  }

  /** Writes a copy durably. False if its heads were discarded meanwhile. */
  boolean write(List<HeadsFile.Id> files, HeadsWriter heads) throws IOException {
    try {
      folder.delete(UNFINISHED);
      long at = write(0, manifestOf(files));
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

  private static byte[] manifestOf(List<HeadsFile.Id> files) {
    var out = ByteBuffer.allocate(Integer.BYTES + 1 + files.size() * HeadsFile.Id.BYTES);
    out.putInt(0).put(MANIFEST);
    for (var id : files) out.putLong(id.number()).putLong(id.topics()).putLong(id.checksum());
    return out.putInt(0, HeadsWriter.checksum(out.array())).array();
  }

  private static boolean isManifest(byte[] piece) {
    return piece.length > Integer.BYTES
        && piece[Integer.BYTES] == MANIFEST
        && ByteBuffer.wrap(piece).getInt() == HeadsWriter.checksum(piece);
  }

  private static List<HeadsFile.Id> idsIn(byte[] manifest) {
    var in = ByteBuffer.wrap(manifest).position(Integer.BYTES + 1);
    var ids = new ArrayList<HeadsFile.Id>();
    while (in.hasRemaining()) ids.add(new HeadsFile.Id(in.getLong(), in.getLong(), in.getLong()));
    return ids;
  }

  private int write(long at, byte[] piece) throws IOException {
    var out = ByteBuffer.allocate(Integer.BYTES + piece.length).putInt(piece.length).put(piece);
    folder.write(UNFINISHED, at, out.flip());
    return out.limit();
  }

  private byte[] readFully(String file, long at, int length) throws IOException {
    byte[] bytes = new byte[length];
    var found = folder.read(file, at, length);
    if (found.remaining() < length) throw new ReadFailure.Damaged("it is cut short");
    found.get(bytes);
    return bytes;
  }
}
