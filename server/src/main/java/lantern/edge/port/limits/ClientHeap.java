package lantern.edge.port.limits;

import lantern.base.meter.Usage;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * One budget for what clients keep for as long as they stay: sockets, tokens, subscriptions and
 * topics. Their own limits each allow for the whole heap, so together they could pass it. The sizes
 * are a little over those that were measured. Safe on any thread.
 */
public final class ClientHeap {
  /** Without its token, and without any input. */
  public static final int SOCKET_BYTES = 2304;

  public static final int SUBSCRIPTION_BYTES = 144;

  /** The limit on sockets is what fits at this size, with nothing else kept. */
  static final int BYTES_LEFT_PER_UNCOUNTED_SOCKET = 3584;

  /** This part of the budget is always left for them, on top of it. */
  private static final int UNCOUNTED_PART = 16;

  private final Allowance bytes;
  private final long maxBytes;

  ClientHeap(long maxBytes) {
    this.bytes = new Allowance(maxBytes);
    this.maxBytes = maxBytes;
  }

  /** The budget that takes at most {@code bytes}, with the sockets that are not counted. */
  static long countedPartOf(long bytes) {
    return bytes / (UNCOUNTED_PART + 1) * UNCOUNTED_PART;
  }

  /** Of a topic that a thread follows, whose subscriptions there all share it. */
  public static int feedBytes(Topic topic) {
    return 416 + 2 * topic.name().length();
  }

  /** An event stream has its own copy of each topic, and its cursor as text. */
  public static int streamBytes(Topic topic) {
    return 288 + topic.name().length();
  }

  public boolean tryTake(@Nullable String user, @Nullable String project, int amount) {
    return bytes.tryTake(user, project, amount);
  }

  public void giveBack(@Nullable String user, @Nullable String project, int amount) {
    bytes.giveBack(user, project, amount);
  }

  /**
   * For sockets that are not counted here, since they can be evicted. Some always fit, so that
   * publishers are still answered.
   */
  long roomForUncountedSockets() {
    return (maxBytes - bytes.used() + maxBytes / UNCOUNTED_PART) / BYTES_LEFT_PER_UNCOUNTED_SOCKET;
  }

  Usage usage() {
    return bytes.usage("client_bytes");
  }
}
