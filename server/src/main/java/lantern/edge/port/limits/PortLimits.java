package lantern.edge.port.limits;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import lantern.base.cluster.Topology;
import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;

/**
 * How much of the machine the client port may use.
 *
 * @param shards for subscribers; publishers get half as many again
 * @param sockets past this many, subscribers are turned away and publishers get one answer each
 * @param publishBytes of publishes that await their answer
 * @param historyBytes of pages that are being read or sent
 * @param inputBytes for each shard, of requests that are half read or not yet taken up, and of
 *     unread replies to publishes
 * @param unsentBytes for each shard, of writes to full sockets, outside the heap. Past this, writes
 *     are small.
 * @param spillBytes for each shard, of large frames that are half sent. The rest go to disk.
 * @param tailsBytes for each shard, of recent events that await their subscribers' turns
 * @param replayBytes for each shard, of pages that have been read and not yet sent
 * @param grantBytes of the patterns that WebSockets keep from large tokens
 * @param clientBytes of what clients keep for as long as they stay: see {@link ClientHeap}
 * @param revocationBytes for each thread, of recent revocations
 * @param compressionBytes a quarter for deflated events, and the rest for the bases of deltas
 */
public record PortLimits(
    int shards,
    long sockets,
    long subscriptions,
    long publishBytes,
    long historyBytes,
    long inputBytes,
    long unsentBytes,
    long spillBytes,
    long tailsBytes,
    long replayBytes,
    long grantBytes,
    long clientBytes,
    long revocationBytes,
    long compressionBytes) {
  private static final int FILES_RESERVED = 1000;
  private static final int FILES_PER_PEER = 4;

  /** A TLS session's buffers are outside the heap, whose size stands for the machine's here. */
  private static final int HEAP_BYTES_PER_TLS_SOCKET = 32 * 1024;

  private static final int HEAP_BYTES_PER_SUBSCRIPTION = 2 * 1024;

  public static PortLimits ofThisMachine(HeapPlan plan, Topology topology, boolean tls) {
    long replicas =
        topology.regions().stream().mapToLong(region -> topology.replicas(region).size()).sum();
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    files = Math.max(files / 2, files - FILES_PER_PEER * (replicas - 1));
    return of(plan, files, tls);
  }

  /** Sockets, subscriptions and patterns are all within {@code clientBytes}. */
  public static PortLimits of(HeapPlan plan, long files, boolean tls) {
    int shards = plan.shards();
    long heapBytes = plan.heapBytes();
    long filesForClients = files - Math.min(FILES_RESERVED, files * 3 / 4);
    long clientBytes = ClientHeap.countedPartOf(plan.clientBytes());
    long sockets = clientBytes / ClientHeap.BYTES_LEFT_PER_UNCOUNTED_SOCKET;
    return new PortLimits(
        shards,
        Math.min(
            filesForClients,
            tls ? Math.min(sockets, heapBytes / HEAP_BYTES_PER_TLS_SOCKET) : sockets),
        heapBytes / HEAP_BYTES_PER_SUBSCRIPTION,
        plan.bytes(Budget.PUBLISHES) / 2,
        plan.bytes(Budget.HISTORY_PAGES),
        plan.bytes(Budget.INPUT) / plan.portThreads(),
        heapBytes / 8 / shards,
        plan.bytes(Budget.HALF_SENT_FRAMES) * 2 / 3 / shards,
        plan.bytes(Budget.TAILS) / shards,
        plan.bytes(Budget.REPLAY_PAGES) / shards,
        clientBytes / 2,
        clientBytes,
        plan.bytes(Budget.REVOCATIONS) / plan.portThreads(),
        plan.bytes(Budget.COMPRESSION));
  }

  /** Of large frames on their way to the spill file: the last third of their budget. */
  public long spillQueueBytes() {
    return spillBytes * shards / 2;
  }
}
