package lantern.edge.port.limits;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import lantern.base.cluster.Topology;
import lantern.edge.port.protocol.PublishBody;

/**
 * How much of the machine the client port may use.
 *
 * @param shards for subscribers; publishers get half as many again
 * @param sockets past this many, subscribers are turned away and publishers get one answer each
 * @param publishBytes of publishes that await their answer
 * @param historyBytes of pages that are being read or sent
 * @param inputBytes for each shard, of requests that are half read or not yet taken up, and of
 *     unread replies to publishes
 * @param unsentBytes for each shard, of writes to full sockets. Past this, writes are small.
 * @param spillBytes for each shard, of large frames that are half sent. The rest go to disk.
 * @param tailsBytes for each shard, of recent events that await their subscribers' turns
 * @param grantBytes of the patterns that WebSockets keep from large tokens
 * @param clientBytes of what clients keep for as long as they stay: see {@link ClientHeap}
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
    long grantBytes,
    long clientBytes) {
  private static final int FILES_RESERVED = 1000;
  private static final int FILES_PER_PEER = 4;
  private static final int HEAP_BYTES_AT_REST = 8 << 20;
  private static final int HEAP_BYTES_PER_SOCKET = 8 * 1024;

  /** A TLS session's buffers are outside the heap, whose size stands for the machine's here. */
  private static final int HEAP_BYTES_PER_TLS_SOCKET = 32 * 1024;

  private static final int HEAP_BYTES_PER_SUBSCRIPTION = 2 * 1024;

  /** A shard has room for two of the largest requests however small the heap is. */
  private static final int HEAP_BYTES_PER_SHARD = 64 << 20;

  /** A second of a busy replica's publishes. More would only wait, and lengthen collections. */
  private static final long MAX_PUBLISH_BYTES = 32 << 20;

  public static PortLimits ofThisMachine(Topology topology, boolean tls) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long replicas =
        topology.regions().stream().mapToLong(region -> topology.replicas(region).size()).sum();
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    files = Math.max(files / 2, files - FILES_PER_PEER * (replicas - 1));
    return of(Runtime.getRuntime().availableProcessors(), heapBytes, files, tls);
  }

  public static PortLimits of(int cores, long heapBytes, long files, boolean tls) {
    int shards = Math.clamp(heapBytes / HEAP_BYTES_PER_SHARD, 1, Math.min(cores, 8));
    long filesForClients = files - Math.min(FILES_RESERVED, files * 3 / 4);
    return new PortLimits(
        shards,
        Math.min(
            filesForClients, heapBytes / (tls ? HEAP_BYTES_PER_TLS_SOCKET : HEAP_BYTES_PER_SOCKET)),
        heapBytes / HEAP_BYTES_PER_SUBSCRIPTION,
        Math.clamp(heapBytes / 16, PublishBody.MAX_BYTES, MAX_PUBLISH_BYTES),
        Math.min(heapBytes / 16, 128L << 20),
        Math.clamp(heapBytes / 12 / shards, 2L * PublishBody.MAX_BYTES, 256L << 20),
        heapBytes / 8 / shards,
        Math.min(heapBytes / 32, 32L << 20) / shards,
        Math.min(heapBytes / 16, 64L << 20) / shards,
        heapBytes / 4,
        (heapBytes - HEAP_BYTES_AT_REST) / 2);
  }
}
