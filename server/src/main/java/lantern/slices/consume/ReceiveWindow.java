package lantern.slices.consume;

import java.util.ArrayDeque;
import java.util.function.ToLongFunction;
import lantern.base.batch.HeldDictionaries;
import lantern.base.topic.Topics.Page;
import lantern.slices.message.FrameBatcher;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;

/**
 * What one replica has sent a gateway that is still compressed. It is unpacked only as fast as the
 * client port takes it, and the replica is given credit only for what has been unpacked.
 */
final class ReceiveWindow {
  /** So that a turn is short, and the port can say that it is full before much more has come. */
  private static final int UNPACK_BYTES_PER_TURN = 512 << 10;

  /** What handling a message costs, in bytes of unpacking. */
  private static final int MESSAGE_BYTES = 64;

  private final HeldDictionaries dictionaries = new HeldDictionaries();
  private final ArrayDeque<SliceReply.Streamed> stream = new ArrayDeque<>();
  private final ArrayDeque<SliceReply.Paged> pages = new ArrayDeque<>();

  /** Heads, and urgent pages. They are taken however busy the client port is. */
  private final ArrayDeque<SliceReply.Streamed> heads = new ArrayDeque<>();

  private final ArrayDeque<SliceReply.Paged> urgentPages = new ArrayDeque<>();
  private final int windowBytes;
  private final long maxDictionaryBytes;

  /** Of the slices in the stream. */
  private long waitingBytes;

  // Credit that the replica has yet to be given.
  private long sliceBytes;
  private long pageBytes;

  /**
   * @param windowBytes of slices, and again of pages. The last entry or page may run over.
   * @param maxDictionaryBytes of pages' dictionaries, which credit does not count
   */
  ReceiveWindow(int windowBytes, long maxDictionaryBytes) {
    this.maxDictionaryBytes = maxDictionaryBytes;
    this.windowBytes = windowBytes;
    this.sliceBytes = windowBytes;
    this.pageBytes = windowBytes;
  }

  void add(SliceReply.Streamed reply, boolean overtakes) {
    (overtakes ? heads : stream).add(reply);
    if (reply instanceof SliceReply.Slice slice) waitingBytes += slice.creditBytes();
  }

  void add(SliceReply.Paged page, boolean isUrgent) {
    var kept = page;
    if (dictionaries.hold(page.page()) > 0
        && !isUrgent
        && dictionaries.bytes() > maxDictionaryBytes) {
      dictionaries.release(page.page());
      kept = new SliceReply.Paged(page.readId(), new Page.Unavailable());
      pageBytes += page.creditBytes() - kept.creditBytes();
    }
    (isUrgent ? urgentPages : pages).add(kept);
  }

  boolean isEmpty() {
    return stream.isEmpty() && heads.isEmpty() && pages.isEmpty() && urgentPages.isEmpty();
  }

  /** Whether so much of the stream waits here that its replica may be short of credit. */
  boolean isBackedUp() {
    return waitingBytes > windowBytes / 2;
  }

  /** {@code take} returns how many bytes it has unpacked. */
  void takeStream(boolean portHasRoom, ToLongFunction<SliceReply.Streamed> take) {
    for (long bytes = 0; bytes < UNPACK_BYTES_PER_TURN; ) {
      var reply = heads.isEmpty() && portHasRoom ? stream.poll() : heads.poll();
      if (reply == null) return;
      if (reply instanceof SliceReply.Slice slice) {
        sliceBytes += slice.creditBytes();
        waitingBytes -= slice.creditBytes();
      }
      bytes += MESSAGE_BYTES + take.applyAsLong(reply);
    }
  }

  /** Likewise. */
  void takePages(boolean portHasRoom, ToLongFunction<SliceReply.Paged> take) {
    for (long bytes = 0; bytes < UNPACK_BYTES_PER_TURN; ) {
      var page = urgentPages.isEmpty() && portHasRoom ? pages.poll() : urgentPages.poll();
      if (page == null) return;
      pageBytes += page.creditBytes();
      dictionaries.release(page.page());
      bytes += MESSAGE_BYTES + take.applyAsLong(page);
    }
  }

  void giveCredit(FrameBatcher<SliceRequest> batcher, long nowNanos) {
    if (sliceBytes + pageBytes <= windowBytes / 8) return;
    batcher.add(new SliceRequest.Credit(sliceBytes, pageBytes), nowNanos);
    sliceBytes = 0;
    pageBytes = 0;
  }
}
