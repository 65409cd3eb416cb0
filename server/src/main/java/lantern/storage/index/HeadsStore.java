package lantern.storage.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import lantern.storage.disk.Volume;
import org.jspecify.annotations.Nullable;

/** Writes, merges and deletes one lane's files of heads, on the background thread. */
final class HeadsStore {
  /** A merge goes in steps of about this many topics, so that other lanes get their turn. */
  private static final long STEP_TOPICS = 1 << 20;

  /** Each file is kept over this many times as large as all the newer ones together. */
  private static final int GROWTH = 2;

  private static final class Merge {
    final TopicHeads heads;
    final List<HeadsFile> inputs;
    final HeadsFileWriter output;
    final int slices;
    int nextSlice;

    Merge(TopicHeads heads, List<HeadsFile> inputs, HeadsFileWriter output) {
      this.heads = heads;
      this.inputs = inputs;
      this.output = output;
      this.slices = Slice.countFor(topicsIn(inputs));
    }
  }

  private final Volume folder;
  private final AtomicLong filterBytesLeft;
  private @Nullable Merge merge;
  private long lastNumber;

  HeadsStore(Volume folder, AtomicLong filterBytesLeft) {
    this.folder = folder;
    this.filterBytesLeft = filterBytesLeft;
  }

  /** Adds the files that a checkpoint names. */
  void open(TopicHeads heads, List<HeadsFile.Id> ids) throws IOException {
    var files = new ArrayList<>(heads.files());
    for (var id : ids) {
      files.add(HeadsFile.open(folder, id, filterBytesLeft, 0));
      heads.setFiles(files);
    }
  }

  /** Moves the table to a new file. Topics that change meanwhile also stay in the table. */
  void spill(TopicHeads heads) throws IOException {
    var output = newFile();
    for (int shard = 0; shard < DigestTable.SHARDS; shard++) {
      output.add(heads.recent.copyAndMark(shard));
    }
    var id = output.finish();
    if (id.topics() > 0) open(heads, List.of(id));
    for (int shard = 0; shard < DigestTable.SHARDS; shard++) heads.recent.dropMarked(shard);
  }

  /** Takes the next step of a merge, if one is under way or due. */
  void merge(TopicHeads heads) throws IOException {
    var current = merge != null && merge.heads.equals(heads) ? merge : startMerge(heads);
    merge = null; // After a failure it starts again.
    if (current == null) return;
    for (long done = 0; done < STEP_TOPICS && current.nextSlice < current.slices; ) {
      long[] slice = read(current, new Slice(current.nextSlice++, current.slices));
      current.output.add(slice);
      done += slice.length / DigestTable.SLOT_WORDS;
    }
    if (current.nextSlice == current.slices) {
      finish(current);
    } else {
      current.output.sync();
      merge = current;
    }
  }

  /** Deletes the other files of heads. */
  void keepOnly(Collection<HeadsFile.Id> ids) throws IOException {
    var kept = new HashSet<String>();
    ids.forEach(id -> kept.add(id.name()));
    if (merge != null) kept.add(merge.output.name());
    for (var file : folder.list()) {
      if (file.endsWith(HeadsFile.SUFFIX) && !kept.contains(file)) folder.delete(file);
    }
  }

  private @Nullable Merge startMerge(TopicHeads heads) throws IOException {
    var files = heads.files();
    for (int first = 0; first < files.size() - 1; first++) {
      var inputs = files.subList(first, files.size());
      long newerTopics = topicsIn(inputs.subList(1, inputs.size()));
      if (inputs.getFirst().id().topics() > GROWTH * newerTopics) continue;
      // The log needs the last of the space more than lookups need fewer files.
      if (folder.freeBytes() < 2 * topicsIn(inputs) * HeadsWriter.HEAD_BYTES) continue;
      return new Merge(heads, inputs, newFile());
    }
    return null;
  }

  private static long[] read(Merge merge, Slice slice) throws IOException {
    var words = new LongArrayList();
    try {
      for (var input : merge.inputs) input.copy(slice, words);
    } catch (IOException e) {
      throw merge.heads.failure(e).getCause();
    }
    return words.toLongArray();
  }

  private void finish(Merge done) throws IOException {
    var id = done.output.finish();
    long freedBytes = done.inputs.stream().mapToLong(HeadsFile::heldFilterBytes).sum();
    var output = HeadsFile.open(folder, id, filterBytesLeft, freedBytes);
    var files = new ArrayList<>(done.heads.files());
    files.replaceAll(file -> file.equals(done.inputs.getFirst()) ? output : file);
    files.removeAll(done.inputs);
    done.heads.setFiles(files);
    done.inputs.forEach(HeadsFile::dropFilters);
    if (done.heads.isClosed()) output.dropFilters();
  }

  private HeadsFileWriter newFile() throws IOException {
    var taken = folder.list();
    while (true) {
      var writer = new HeadsFileWriter(folder, ++lastNumber);
      if (!taken.contains(writer.name())) return writer;
    }
  }

  private static long topicsIn(List<HeadsFile> files) {
    return files.stream().mapToLong(file -> file.id().topics()).sum();
  }
}
