package lantern.storage.replay;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Checksum;
import lantern.base.log.LogId;
import lantern.base.topic.Epoch;
import lantern.storage.disk.ReadFailure;
import lantern.storage.disk.Volume;

/**
 * A run in a file, sorted by topic. It is never synced, since the log can replace it.
 *
 * <pre>
 * file   = header block*
 * header = magic:8 count:8 span:56 fence:4* checksum:8
 * block  = posting:40{32} checksum:8
 * </pre>
 *
 * A posting's rank is the top of its digest, and a fence is the rank of a block's first posting.
 * The fences stay in memory, so finding a topic takes one small read.
 */
final class StoredRun implements Run {
  static final String SUFFIX = ".run";

  private static final String UNFINISHED = "run.unfinished";
  private static final long MAGIC_AND_VERSION = 0x32_6E75_726E_746CL; // "ltnrun2"
  private static final int FIXED_HEADER_BYTES = 72;
  private static final int BLOCK_POSTINGS = 32;
  private static final int BLOCK_BYTES = (BLOCK_POSTINGS * Posting.WORDS + 1) * Long.BYTES;
  private static final int BLOCKS_PER_CALL = 64;
  private static final int MAX_POSTINGS = 1 << 20;

  private final Volume folder;
  private final String file;
  private final Span span;
  private final int count;
  private final int[] fences;
  private volatile boolean isDamaged;

  private StoredRun(Volume folder, String file, Span span, int count) {
    this.folder = folder;
    this.file = file;
    this.span = span;
    this.count = count;
    this.fences = new int[Math.ceilDiv(count, BLOCK_POSTINGS)];
  }

  /** Checks only the header. The postings are checked as they are read. */
  static StoredRun open(Volume folder, String file, RunFiles files) throws IOException {
    var in = files.read(folder, file, 0, FIXED_HEADER_BYTES);
    if (in.getLong() != MAGIC_AND_VERSION)
      throw new ReadFailure.Damaged(file + " is of another version");
    int count = Math.clamp(in.getLong(), 0, MAX_POSTINGS);
    var last = new LogId(new Epoch(in.getLong()), in.getLong(), in.getLong());
    var span = new Span(in.getLong(), in.getLong(), last, in.getLong(), in.getLong());
    var run = new StoredRun(folder, file, span, count);
    var header = run.checked(files.read(folder, file, 0, run.headerBytes()), -1);
    header.position(FIXED_HEADER_BYTES).asIntBuffer().get(run.fences);
    return run;
  }

  /** Stands for a run that had to leave memory before it was written, until it is rebuilt. */
  static StoredRun unwritten(Run full, Volume folder) {
    var run = new StoredRun(folder, full.span().firstPosition() + SUFFIX, full.span(), 0);
    run.isDamaged = true;
    return run;
  }

  static StoredRun write(OpenRun full, Volume folder) throws IOException {
    long[] words = full.words();
    long[] order = new long[full.count()];
    Arrays.setAll(order, i -> (long) rankOf(words[i * Posting.WORDS]) << Integer.SIZE | i);
    LongArrays.radixSort(order);
    var run =
        new StoredRun(folder, full.span().firstPosition() + SUFFIX, full.span(), order.length);
    Arrays.setAll(run.fences, block -> rankOf(order[block * BLOCK_POSTINGS]));

    folder.delete(UNFINISHED);
    folder.write(UNFINISHED, 0, run.header());
    long at = run.headerBytes();
    var out = ByteBuffer.allocate(Math.min(run.fences.length, BLOCKS_PER_CALL) * BLOCK_BYTES);
    for (int block = 0; block < run.fences.length; block++) {
      var bytes = out.slice(out.position(), BLOCK_BYTES).order(LITTLE_ENDIAN);
      var postings = bytes.asLongBuffer();
      for (int i = 0; i < run.postingsIn(block); i++) {
        postings.put(words, (int) order[block * BLOCK_POSTINGS + i] * Posting.WORDS, Posting.WORDS);
      }
      run.seal(bytes, block);
      out.position(out.position() + BLOCK_BYTES);
      if (!out.hasRemaining() || block + 1 == run.fences.length) {
        folder.write(UNFINISHED, at, out.flip());
        at += out.limit();
        out.clear();
      }
    }
    if (!folder.rename(UNFINISHED, run.file)) throw new NoSuchFileException(UNFINISHED);
    return run;
  }

  @Override
  public Span span() {
    return span;
  }

  @Override
  public int count() {
    return count;
  }

  Volume folder() {
    return folder;
  }

  String file() {
    return file;
  }

  @Override
  public String toString() {
    return folder + "/" + file;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  @Override
  public void scan(TopicDigest topic, RunFiles files, Predicate<Posting> wantsMore)
      throws IOException {
    if (isDamaged && count == 0) throw new IOException(this + " is yet to be rebuilt");
    int rank = rankOf(topic.high());
    scanBlocks(
        Math.max(0, fencesBelow(rank) - 1),
        fencesBelow(rank + 1L),
        files,
        (words, at) -> !Posting.isOf(topic, words, at) || wantsMore.test(postingAt(words, at)));
  }

  void forEach(RunFiles files, Consumer<Posting> action) throws IOException {
    scanBlocks(
        0,
        fences.length,
        files,
        (words, at) -> {
          action.accept(postingAt(words, at));
          return true;
        });
  }

  private interface Visitor {
    boolean wantsMoreAfter(LongBuffer words, int at);
  }

  /** Reads little at first and more each time, since most scans end at once. */
  private void scanBlocks(int from, int to, RunFiles files, Visitor visitor) throws IOException {
    for (int block = from; block < to; block++) {
      var held = files.blocks;
      if (held == null || !held.has(this, block)) {
        held =
            load(files, block, Math.min(to - block, Math.clamp(block - from, 2, BLOCKS_PER_CALL)));
      }
      int start = (block - held.first()) * BLOCK_BYTES / Long.BYTES;
      int end = start + postingsIn(block) * Posting.WORDS;
      for (int at = start; at < end; at += Posting.WORDS) {
        if (!visitor.wantsMoreAfter(held.words(), at)) return;
      }
    }
  }

  private RunFiles.Blocks load(RunFiles files, int first, int blocks) throws IOException {
    var in = read(files, first, blocks);
    for (int i = 0; i < blocks; i++) checked(in.slice(i * BLOCK_BYTES, BLOCK_BYTES), first + i);
    return files.blocks = new RunFiles.Blocks(this, first, blocks, in.asLongBuffer());
  }

  private ByteBuffer read(RunFiles files, int block, int blocks) throws IOException {
    try {
      return files.read(this, headerBytes() + (long) block * BLOCK_BYTES, blocks * BLOCK_BYTES);
    } catch (IOException e) {
      // A new file mends a bad sector too, and this one stays until that has been made.
      if (ReadFailure.of(e) != ReadFailure.ACCESS) isDamaged = true;
      throw e;
    }
  }

  private Posting postingAt(LongBuffer words, int at) {
    return Posting.read(words, at, span.last().position());
  }

  private int fencesBelow(long rank) {
    int low = 0;
    int high = fences.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (fences[middle] < rank) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  private int postingsIn(int block) {
    return Math.min(BLOCK_POSTINGS, count - block * BLOCK_POSTINGS);
  }

  private int headerBytes() {
    return FIXED_HEADER_BYTES + fences.length * Integer.BYTES + Long.BYTES;
  }

  private ByteBuffer header() {
    var out = ByteBuffer.allocate(headerBytes()).order(LITTLE_ENDIAN);
    out.putLong(MAGIC_AND_VERSION).putLong(count);
    out.putLong(span.last().epoch().value())
        .putLong(span.last().position())
        .putLong(span.last().chain());
    out.putLong(span.firstPosition()).putLong(span.previousChain());
    out.putLong(span.clockMillis()).putLong(span.oldestDictionary());
    out.asIntBuffer().put(fences);
    seal(out.clear(), -1);
    return out;
  }

  private void seal(ByteBuffer block, int number) {
    block.putLong(block.limit() - Long.BYTES, checksum(block, number));
  }

  private ByteBuffer checked(ByteBuffer block, int number) throws IOException {
    if (block.order(LITTLE_ENDIAN).getLong(block.limit() - Long.BYTES) == checksum(block, number)) {
      return block;
    }
    isDamaged = true;
    throw new ReadFailure.Damaged(this + " is damaged");
  }

  /** Differs from place to place, so that a sound block in the wrong one is noticed. */
  private long checksum(ByteBuffer block, int number) {
    int crc = Checksum.of(block.slice(0, block.limit() - Long.BYTES));
    return Integer.toUnsignedLong(crc) + span.last().chain() + number;
  }

  private static int rankOf(long word) {
    return (int) (word >> Integer.SIZE);
  }
}
