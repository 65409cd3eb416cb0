package lantern.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** A folder in memory, with a page cache that is as unkind as Linux allows. */
final class FaultyVolume implements Volume {
  private static final int SECTOR_BYTES = 64;
  private static final AtomicLong BIRTHS = new AtomicLong();

  /** Ends the process in the middle of a call. */
  static final class Killed extends RuntimeException {}

  private static final class File {
    byte[] cached = new byte[0];
    byte[] stored = new byte[0];
    final BitSet dirty = new BitSet();
    final long birth = BIRTHS.incrementAndGet();

    void store(int sector) {
      int from = sector * SECTOR_BYTES;
      int to = Math.min(cached.length, from + SECTOR_BYTES);
      if (to > stored.length) stored = Arrays.copyOf(stored, to);
      System.arraycopy(cached, from, stored, from, to - from);
    }
  }

  private final RandomGenerator random;
  private final Map<String, File> files = new TreeMap<>();
  private final Map<String, File> storedNames = new TreeMap<>();
  private final Set<String> open = new TreeSet<>();

  /** Runs before each change, and between a write's two halves. */
  Runnable onChange = () -> {};

  long capacityBytes = 1L << 40;
  double syncFailureRate;
  int syncs;

  FaultyVolume(RandomGenerator random) {
    this.random = random;
  }

  /** Any of the unsynced sectors and names may have reached the disk, in any order. */
  void losePower() {
    for (String name : names()) {
      if (random.nextBoolean()) storedNames.compute(name, (_, _) -> files.get(name));
    }
    files.clear();
    files.putAll(storedNames);
    for (File file : files.values()) {
      double luck = random.nextDouble(1.3);
      file.dirty.stream().filter(_ -> random.nextDouble() < luck).forEach(file::store);
      file.dirty.clear();
      file.cached = file.stored.clone();
    }
  }

  /** A snapshot, as a backup takes it. */
  Map<String, byte[]> copy() {
    var copy = new TreeMap<String, byte[]>();
    files.forEach((name, file) -> copy.put(name, file.cached.clone()));
    return copy;
  }

  void restore(Map<String, byte[]> copy) {
    files.clear();
    storedNames.clear();
    copy.forEach(this::replace);
  }

  void replace(String name, byte[] bytes) {
    var file = new File();
    file.cached = bytes.clone();
    file.stored = bytes.clone();
    files.put(name, file);
    storedNames.put(name, file);
  }

  long usedBytes() {
    return files.values().stream().mapToLong(file -> file.cached.length).sum();
  }

  Set<String> openFiles() {
    return open;
  }

  @Override
  public Volume folder(String name) {
    return this;
  }

  @Override
  public long size(String name) {
    return read(name, 0, Integer.MAX_VALUE).remaining();
  }

  @Override
  public String birth(String name) {
    return Long.toString(files.get(name).birth);
  }

  @Override
  public boolean rename(String from, String to) {
    release(from);
    if (!files.containsKey(from)) return false;
    files.put(to, files.remove(from));
    return true;
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public ByteBuffer read(String name, long offset, int maxBytes) {
    byte[] bytes = files.containsKey(name) ? files.get(name).cached : new byte[0];
    int from = (int) Math.min(offset, bytes.length);
    int to = (int) Math.min(offset + maxBytes, bytes.length);
    return ByteBuffer.wrap(Arrays.copyOfRange(bytes, from, to));
  }

  @Override
  public void fill(String name, long offset, ByteBuffer into) {
    into.put(read(name, offset, into.remaining()));
  }

  @Override
  public void write(String name, long offset, ByteBuffer bytes) throws IOException {
    File file = open(name);
    int half = random.nextInt(bytes.remaining() + 1);
    put(file, (int) offset, bytes.slice(bytes.position(), half));
    put(file, (int) offset + half, bytes.slice(bytes.position() + half, bytes.remaining() - half));
  }

  @Override
  public void sync(String name) throws IOException {
    File file = open(name);
    onChange.run();
    boolean fails = random.nextDouble() < syncFailureRate;
    file.dirty.stream().filter(_ -> !fails || random.nextBoolean()).forEach(file::store);
    file.dirty.clear();
    if (!fails) file.stored = Arrays.copyOf(file.stored, file.cached.length);
    syncs++;
    onChange.run();
    if (fails) throw new IOException("Input/output error");
  }

  @Override
  public void truncate(String name, long sizeBytes) {
    onChange.run();
    File file = open(name);
    if (sizeBytes >= file.cached.length) return;
    file.cached = Arrays.copyOf(file.cached, (int) sizeBytes);
    file.dirty.clear(Math.ceilDiv(file.cached.length, SECTOR_BYTES), Integer.MAX_VALUE);
  }

  @Override
  public void syncNames() throws IOException {
    onChange.run();
    if (random.nextDouble() < syncFailureRate) throw new IOException("Input/output error");
    storedNames.clear();
    storedNames.putAll(files);
  }

  @Override
  public void release(String name) {
    open.remove(name);
  }

  @Override
  public void delete(String name) {
    onChange.run();
    release(name);
    files.remove(name);
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  @Override
  public long totalBytes() {
    return capacityBytes;
  }

  private File open(String name) {
    open.add(name);
    return files.computeIfAbsent(name, _ -> new File());
  }

  private Set<String> names() {
    var names = new TreeSet<>(files.keySet());
    names.addAll(storedNames.keySet());
    return names;
  }

  private void put(File file, int offset, ByteBuffer bytes) throws IOException {
    onChange.run();
    if (!bytes.hasRemaining()) return;
    int end = offset + bytes.remaining();
    if (end > file.cached.length) {
      if (end - file.cached.length > freeBytes()) throw new IOException("No space left on device");
      file.cached = Arrays.copyOf(file.cached, end);
    }
    bytes.get(file.cached, offset, bytes.remaining());
    file.dirty.set(offset / SECTOR_BYTES, (end - 1) / SECTOR_BYTES + 1);
  }
}
