package lantern.edge.port.wire;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The large arrays that one shard's clients are in the middle of being sent. Half a frame cannot be
 * taken back, and the log may expire its event first, so the rest has to be kept however long the
 * client stalls. Past a budget, the oldest are kept on disk.
 */
final class SpillBuffer {
  /** So many of the largest events put the disk behind again. */
  private static final int WOKEN_AT_A_TIME = 16;

  /** One array, shared by all who are being sent it. */
  final class Item {
    private final int length;
    private byte @Nullable [] array;
    private SpillFile.@Nullable Extent extent;
    private int holders;

    private Item(byte[] array) {
      this.length = array.length;
      this.array = array;
    }

    int length() {
      return length;
    }

    /** Null once it has to be {@link #fetch}ed. */
    byte @Nullable [] array() {
      return array;
    }

    /** Later gives some bytes from an offset on, or nothing if the disk has failed. */
    void fetch(int offset, int maxBytes, Consumer<Optional<ByteBuffer>> answer) {
      requireNonNull(extent)
          .read(offset, maxBytes, bytes -> loop.execute(() -> answer.accept(bytes)));
    }

    void release() {
      if (--holders > 0) return;
      if (extent != null) extent.free();
      leaveMemory();
    }

    private void leaveMemory() {
      if (array == null) return;
      inMemory.remove(array);
      memoryBytes -= length;
      array = null;
    }
  }

  /** Oldest first. */
  @SuppressWarnings("UndefinedEquals") // Identity is what is meant.
  private final SequencedMap<byte[], Item> inMemory = new LinkedHashMap<>();

  /** For whoever is sent the same array next, as long as something else keeps it. */
  @SuppressWarnings("UndefinedEquals")
  private final Map<byte[], Item> onDisk = new WeakHashMap<>();

  private final long memoryMaxBytes;
  private final SpillFile file;
  private final Executor loop;
  private long memoryBytes;
  private final Queue<Runnable> waitingForRoom = new ArrayDeque<>();
  private boolean isAsking;

  SpillBuffer(long memoryMaxBytes, SpillFile file, Executor loop) {
    this.memoryMaxBytes = memoryMaxBytes;
    this.file = file;
    this.loop = loop;
  }

  /** False if holding the array would add to the writes that the disk is behind with. */
  boolean hasRoomFor(byte[] array) {
    return memoryBytes + array.length <= memoryMaxBytes
        || !file.isBehind()
        || inMemory.containsKey(array)
        || sharedOnDisk(array) != null;
  }

  /** Runs an action on the loop, after those given earlier, when it is worth asking again. */
  void awaitRoom(Runnable action) {
    if (!isAsking) askAgainLater();
    waitingForRoom.add(action);
  }

  /** Keeps an array until the item is released. */
  Item hold(byte[] array) {
    Item item = sharedOnDisk(array);
    if (item == null) item = inMemory.computeIfAbsent(array, Item::new);
    if (item.holders++ == 0) memoryBytes += item.length;
    while (memoryBytes > memoryMaxBytes) {
      var oldest = inMemory.firstEntry();
      oldest.getValue().extent = file.write(oldest.getKey());
      oldest.getValue().leaveMemory();
      onDisk.put(oldest.getKey(), oldest.getValue());
    }
    return item;
  }

  /** A write that has failed or hangs is not passed on to further readers. */
  private @Nullable Item sharedOnDisk(byte[] array) {
    Item item = onDisk.get(array);
    return item != null && item.holders > 0 && requireNonNull(item.extent).isSound() ? item : null;
  }

  private void askAgainLater() {
    isAsking = true;
    file.afterWrites(() -> loop.execute(this::wakeSome));
  }

  /** Each may have dropped its page, and would read it again only to find the room taken. */
  private void wakeSome() {
    for (int i = Math.min(WOKEN_AT_A_TIME, waitingForRoom.size()); i > 0; i--) {
      waitingForRoom.remove().run();
    }
    isAsking = false;
    if (!waitingForRoom.isEmpty()) askAgainLater();
  }
}
