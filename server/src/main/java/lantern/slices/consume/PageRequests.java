package lantern.slices.consume;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lantern.base.batch.PartUnpacker;
import lantern.base.cluster.LaneId;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.base.serve.TopicSource;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.slices.message.FrameBatcher;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;

/**
 * The pages that a gateway wants from its replica. Each is asked for until some replica answers.
 *
 * <p>Pages flow only as fast as the client port sends them, so a long replay keeps a long queue of
 * them. The first pages of a project that waits for few are urgent, and pass that queue.
 */
final class PageRequests {
  private static final int QUIET_PROJECT_READS = 32;
  private static final int MAX_URGENT_BYTES = 4 << 20;

  private record Wanted(Read read, boolean isUrgent, Consumer<Page> answer) {}

  private final ArrayDeque<Wanted> unsent = new ArrayDeque<>();
  private final Map<Long, Wanted> sent = new LinkedHashMap<>();
  private final Map<String, Integer> readsByProject = new HashMap<>();
  private final Map<Topic, Integer> readsByTopic = new HashMap<>();

  /** Lanes whose replays the replica has yet to be told of. Guarded by this. */
  private final Set<LaneId> toHold = new LinkedHashSet<>();

  private long urgentBytes;
  private int laterPages;
  private long lastId;

  /** Its head must be kept until the page has come, since the page is judged by that. */
  boolean isReading(Topic topic) {
    return readsByTopic.containsKey(topic);
  }

  /** Whether some replay waits for a page that is not its first. */
  boolean hasLongReplay() {
    return laterPages > 0;
  }

  void add(Read read, Consumer<Page> answer) {
    if (read.underWay()) laterPages++;
    boolean isQuiet =
        readsByProject.merge(read.topic().project(), 1, Integer::sum) <= QUIET_PROJECT_READS;
    boolean isUrgent = isQuiet && !read.underWay() && urgentBytes < MAX_URGENT_BYTES;
    if (isUrgent) urgentBytes += read.maxBytes();
    readsByTopic.merge(read.topic(), 1, Integer::sum);
    unsent.add(new Wanted(read, isUrgent, answer));
  }

  /** Safe on any thread. */
  synchronized void hold(LaneId lane) {
    toHold.add(lane);
  }

  void send(Link link, FrameBatcher<SliceRequest> batcher, long nowNanos) {
    sendHolds(batcher, nowNanos);
    for (Wanted wanted; (wanted = unsent.poll()) != null; ) {
      sent.put(++lastId, wanted);
      var read = wanted.read;
      if (read.arrivedNanos().isPresent()) {
        read = read.arrivedAt(link.toPeerNanos(read.arrivedNanos().getAsLong()));
      }
      batcher.add(new SliceRequest.Read(lastId, read, wanted.isUrgent), nowNanos);
    }
  }

  boolean isUrgent(SliceReply.Paged reply) {
    return sent.get(reply.readId()) instanceof Wanted wanted && wanted.isUrgent;
  }

  /** Returns how many bytes it has unpacked. A page that is malformed leaves its read waiting. */
  long take(SliceReply.Paged reply, PartUnpacker unpacker) {
    var wanted = sent.get(reply.readId());
    if (wanted == null) return 0;
    var read = wanted.read;
    var page =
        switch (reply.page()) {
          case Page.Packed packed ->
              unpacker.unpack(
                  packed, read.withLimits(read.maxEvents(), TopicSource.mostBytes(read)));
          case Page plain -> plain;
        };
    if (page instanceof Page.Events(var events, _)
        && !events.isEmpty()
        && events.getFirst().seq() != read.after().seq() + 1) {
      throw new WireReader.Malformed("a page does not start at its cursor");
    }
    sent.remove(reply.readId());
    answer(wanted, page);
    return page.heapBytes();
  }

  /** Another replica is the active one. */
  void startOver() {
    unsent.addAll(sent.values());
    sent.clear();
  }

  /** There is no replica to ask. */
  void giveUp() {
    startOver();
    while (!unsent.isEmpty()) answer(unsent.removeFirst(), new Page.Unavailable());
  }

  int size() {
    return unsent.size() + sent.size();
  }

  private synchronized void sendHolds(FrameBatcher<SliceRequest> batcher, long nowNanos) {
    if (toHold.isEmpty()) return;
    for (var lane : toHold) batcher.add(new SliceRequest.Hold(lane), nowNanos);
    toHold.clear();
  }

  private void answer(Wanted wanted, Page page) {
    countDown(readsByProject, wanted.read.topic().project());
    countDown(readsByTopic, wanted.read.topic());
    if (wanted.read.underWay()) laterPages--;
    if (wanted.isUrgent) urgentBytes -= wanted.read.maxBytes();
    wanted.answer.accept(page);
  }

  private static <K> void countDown(Map<K, Integer> counts, K key) {
    counts.computeIfPresent(key, (_, reads) -> reads == 1 ? null : reads - 1);
  }
}
