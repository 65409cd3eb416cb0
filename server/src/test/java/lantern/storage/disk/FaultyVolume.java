package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * A folder in memory, with a page cache that is as unkind as Linux allows. The faults are set on
 * the outermost folder, where the files of those inside have names like {@code lanes/reserve}.
 */
public final class FaultyVolume implements Volume {
  /** Ends the process in the middle of a call. */
  static final class Killed extends RuntimeException {}

  /** Hears of each call, and may make it wait or fail. */
  public interface Device {
    default void access() throws IOException {}

    /** A sync of this file or folder is on its way to the disk. */
    default void flush(String path) {}

    /** A file that holds something is about to be deleted. */
    default void free(String path) {}

    /** A file is about to be written. */
    default void write(String path) {}
  }

  public Device device = new Device() {};

  /** Runs before each change, and between a write's two halves. */
  Runnable onChange = () -> {};

  public long capacityBytes = 1L << 40;
  public double syncFailureRate;

  /** Given a file's path, the error for this read of it, or null. It harms nothing. */
  public Function<String, IOException> readError = _ -> null;

  private String lastWithBadSector;

  /** From the bytes that are free to those that it claims are. */
  public LongUnaryOperator claimedFree = free -> free;

  int syncs;

  private final FaultyVolume root;
  private final String prefix;
  private final RandomGenerator random;
  private final NavigableMap<String, CachedFile> files;
  private final NavigableMap<String, CachedFile> storedNames;

  // An open file stays the one that it was, whatever happens to its name.
  private final Map<String, CachedFile> writing;
  private final Map<String, CachedFile> reading;

  private long births;

  public FaultyVolume(RandomGenerator random) {
    this.root = this;
    this.prefix = "";
    this.random = random;
    this.files = new TreeMap<>();
    this.storedNames = new TreeMap<>();
    this.writing = new HashMap<>();
    this.reading = new HashMap<>();
  }

  private FaultyVolume(FaultyVolume root, String prefix) {
    this.root = root;
    this.prefix = prefix;
    this.random = root.random;
    this.files = root.files;
    this.storedNames = root.storedNames;
    this.writing = root.writing;
    this.reading = root.reading;
  }

  /** Any of the unsynced sectors and names may have reached the disk, in any order. */
  public void losePower() {
    var names = new TreeSet<>(files.keySet());
    names.addAll(storedNames.keySet());
    for (String name : names) {
      if (random.nextBoolean()) storedNames.compute(name, (_, _) -> files.get(name));
    }
    // A rename that is caught half way leaves one name, and never two.
    var seen = new TreeSet<Long>();
    storedNames.values().removeIf(file -> !seen.add(file.birth));
    files.clear();
    files.putAll(storedNames);
    for (CachedFile file : files.values()) {
      double luck = random.nextDouble(1.3);
      file.storeDirty(() -> random.nextDouble() < luck);
      file.dropCache();
    }
    closeFiles();
  }

  /** As the end of a process does. */
  public void closeFiles() {
    writing.clear();
    reading.clear();
  }

  /** A backup. */
  public Map<String, byte[]> copy() {
    var copy = new TreeMap<String, byte[]>();
    files.forEach((name, file) -> copy.put(name, file.bytes()));
    return copy;
  }

  /** Replaces all files with new ones. */
  public void restore(Map<String, byte[]> copy) {
    files.clear();
    storedNames.clear();
    closeFiles();
    copy.forEach(this::replace);
  }

  /** Each file's {@link #birth}, which a snapshot of the whole device keeps. */
  public Map<String, Long> births() {
    var births = new TreeMap<String, Long>();
    files.forEach((name, file) -> births.put(name, file.birth));
    return births;
  }

  /** Goes back to a snapshot of the whole device. */
  public void revert(Map<String, byte[]> copy, Map<String, Long> births) {
    restore(Map.of());
    copy.forEach((name, bytes) -> files.put(name, new CachedFile(births.get(name), bytes)));
    // The copy may be another volume's, and two files of one birth would pass for one.
    births.values().forEach(birth -> this.births = Math.max(this.births, birth));
    storedNames.putAll(files);
  }

  /** Changes a file in place, or makes it. */
  public void replace(String name, byte[] bytes) {
    var file = files.computeIfAbsent(name, _ -> new CachedFile(++births, new byte[0]));
    file.replace(bytes.clone());
    storedNames.put(name, file);
  }

  /** Deletes a file behind the back of a process that may have it open. */
  public void unlink(String name) {
    files.remove(name);
    storedNames.remove(name);
  }

  public void spoilSector(String name, int offset) {
    files.get(name).spoilSectorAt(offset);
  }

  /** Deletes the file in which a read last met a bad sector. False if there is none. */
  public boolean unlinkLastWithBadSector() {
    if (lastWithBadSector == null) return false;
    unlink(lastWithBadSector);
    lastWithBadSector = null;
    return true;
  }

  /** All files, in all folders. */
  public List<String> paths() {
    return List.copyOf(files.keySet());
  }

  public byte[] bytesOf(String name) {
    return files.get(name).bytes();
  }

  public long usedBytes() {
    long bytes = 0;
    for (CachedFile file : files.values()) bytes += file.length();
    return bytes;
  }

  Set<String> openFiles() {
    return writing.keySet();
  }

  @Override
  public Volume folder(String name) {
    return new FaultyVolume(root, prefix + name + "/");
  }

  @Override
  public List<String> list() {
    return within(files).keySet().stream()
        .map(path -> path.substring(prefix.length()))
        .filter(name -> !name.contains("/"))
        .toList();
  }

  @Override
  public List<String> folders() {
    return within(files).keySet().stream()
        .map(path -> path.substring(prefix.length()))
        .filter(name -> name.contains("/"))
        .map(name -> name.substring(0, name.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public long size(String name) throws IOException {
    return existing(name).length();
  }

  @Override
  public String birth(String name) throws IOException {
    return Long.toString(existing(name).birth);
  }

  @Override
  public ByteBuffer read(String name, long offset, int maxBytes) throws IOException {
    root.device.access();
    CachedFile file = files.get(prefix + name);
    if (file == null) return ByteBuffer.allocate(0);
    ByteBuffer bytes = readable(name, file, offset, maxBytes);
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
  }

  @Override
  public void fill(String name, long offset, ByteBuffer into) throws IOException {
    root.device.access();
    CachedFile file = reading.get(prefix + name);
    if (file == null) reading.put(prefix + name, file = existing(name));
    into.put(readable(name, file, offset, into.remaining()));
  }

  @Override
  public void write(String name, long offset, ByteBuffer staged) throws IOException {
    // While this worker waits for the device, another may use the same thread's staging buffer.
    var bytes = ByteBuffer.allocate(staged.remaining()).put(staged.duplicate()).flip();
    root.device.write(prefix + name);
    CachedFile file = open(name);
    int half = random.nextInt(bytes.remaining() + 1);
    put(file, (int) offset, bytes.slice(bytes.position(), half));
    put(file, (int) offset + half, bytes.slice(bytes.position() + half, bytes.remaining() - half));
  }

  @Override
  public void sync(String name) throws IOException {
    CachedFile file = open(name);
    root.onChange.run();
    root.device.flush(prefix + name);
    boolean fails = random.nextDouble() < root.syncFailureRate;
    if (fails) file.storeDirty(random::nextBoolean);
    else file.sync();
    root.syncs++;
    root.onChange.run();
    if (fails) throw new IOException("Input/output error");
  }

  @Override
  public void truncate(String name, long sizeBytes) throws IOException {
    root.onChange.run();
    open(name).truncate((int) sizeBytes);
  }

  @Override
  public boolean rename(String from, String to) throws IOException {
    root.device.access();
    root.onChange.run();
    release(from);
    CachedFile file = files.remove(prefix + from);
    if (file == null) return false;
    files.put(prefix + to, file);
    release(to);
    return true;
  }

  @Override
  public void syncNames() throws IOException {
    root.device.access();
    root.onChange.run();
    root.device.flush(prefix);
    if (random.nextDouble() < root.syncFailureRate) throw new IOException("Input/output error");
    within(storedNames).clear();
    storedNames.putAll(within(files));
  }

  @Override
  public void release(String name) {
    writing.remove(prefix + name);
    reading.remove(prefix + name);
  }

  @Override
  public void delete(String name) throws IOException {
    root.device.access();
    root.onChange.run();
    if (files.get(prefix + name) instanceof CachedFile file && file.length() > 0) {
      root.device.free(prefix + name);
      root.device.access();
    }
    release(name);
    files.remove(prefix + name);
  }

  @Override
  public long freeBytes() {
    return root.claimedFree.applyAsLong(trulyFreeBytes());
  }

  @Override
  public long totalBytes() {
    return root.capacityBytes;
  }

  @Override
  public String toString() {
    return prefix;
  }

  /** Adding up the files is slow, and pointless on a disk that no test could fill. */
  private long trulyFreeBytes() {
    long capacity = root.capacityBytes;
    return capacity >= 1L << 40 ? capacity : Math.max(0, capacity - usedBytes());
  }

  private NavigableMap<String, CachedFile> within(NavigableMap<String, CachedFile> all) {
    return all.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
  }

  private CachedFile existing(String name) throws IOException {
    root.device.access();
    CachedFile file = files.get(prefix + name);
    if (file == null) throw new NoSuchFileException(prefix + name);
    return file;
  }

  private CachedFile open(String name) throws IOException {
    root.device.access();
    return writing.computeIfAbsent(
        prefix + name,
        path -> files.computeIfAbsent(path, _ -> new CachedFile(++root.births, new byte[0])));
  }

  private ByteBuffer readable(String name, CachedFile file, long offset, int maxBytes)
      throws IOException {
    if (root.readError.apply(prefix + name) instanceof IOException error) throw error;
    if (!file.isReadable(offset, maxBytes)) {
      root.lastWithBadSector = prefix + name;
      throw new IOException("Input/output error");
    }
    return file.slice(offset, maxBytes);
  }

  private void put(CachedFile file, int offset, ByteBuffer bytes) throws IOException {
    root.onChange.run();
    if (!bytes.hasRemaining()) return;
    int growth = offset + bytes.remaining() - file.length();
    if (growth > 0 && growth > trulyFreeBytes()) throw new IOException("No space left on device");
    file.write(offset, bytes);
  }
}
