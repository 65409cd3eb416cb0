package lantern.base.config;

import static lantern.base.cluster.Invariants.check;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * Divides the heap among the budgets of one process, so that they fit even when all are full at
 * once. They add up to 85% of it. The rest is for code, small fixed buffers and the collector.
 *
 * <p>Each {@link Budget} asks for a share, and clients get what is left. If that is under a quarter
 * of the heap, all the shares shrink alike. See journal/one-heap-plan.md.
 */
public final class HeapPlan {
  private static final int PLANNED_PERCENT = 85;
  private static final int LEAST_CLIENTS_PERCENT = 25;
  private static final long MIB = 1 << 20;
  private static final long LEAST_BYTES = MIB / 2;
  private static final int UNCAPPED = Integer.MAX_VALUE;

  /** Two of the largest publishes. */
  private static final long REQUESTS_BYTES = 8 * MIB;

  /** Each of the port's threads needs room for whole requests, so a small heap has few. */
  private static final long HEAP_BYTES_PER_SHARD = 128 * MIB;

  private static final int MAX_SHARDS = 8;

  /** Its share in thousandths of the heap, on a replica and on a gateway, and its most in MiB. */
  public enum Budget {
    /** Publishes that await their answer. Half is for the process's own clients. */
    PUBLISHES(100, 125, 64),
    /** Requests that are half read, and replies to publishes that are unread. */
    INPUT(30, 30, UNCAPPED),
    HISTORY_PAGES(20, 31, 128),
    /** Large frames that are half sent, in memory or on their way to the spill file. */
    HALF_SENT_FRAMES(20, 50, 48),
    /** Live events that await their subscribers' turns. */
    TAILS(25, 60, 64),
    /** Large events with their deflated forms, and the values that deltas start from. */
    COMPRESSION(8, 15, 24),
    /** Pages that the port has read for subscribers who are behind. */
    REPLAY_PAGES(72, 135, 232),

    /** Live events on their way from the index to the port's threads. */
    TAPS(15, 0, 128),
    /** Entries that wait for the disk. */
    DISK_BACKLOG(50, 0, 128),
    /** The last moments' entries, which neighbours and gateways are about to ask for. */
    RECENT_ENTRIES(50, 0, 512),
    LOADED_ENTRIES(10, 0, 32),
    /** Set aside for what finds a topic's block on disk: 12 bytes for every 170 idle topics. */
    HEAD_BLOCKS(15, 0, UNCAPPED),
    /** The replay index's runs that are not yet on disk. */
    RUNS(80, 0, 1024),
    /** Requests that wait for an idle topic's number to be read. */
    HEAD_READS(10, 0, 512),
    /** Replays that wait for their turn at the log. */
    WAITING_READS(30, 0, 800),
    /** Pages of the replica's own lanes that are kept for crowds. */
    REPLAY_CACHE(15, 0, 72),
    /** Other homes' lanes, held out of order or for a slow disk. */
    PULL_WINDOWS(40, 0, 256),
    /** What the busiest of those lanes may borrow. */
    PULL_RESERVE(30, 0, 64),

    /** The topics that gateways and other columns watch here. */
    WATCHED_TOPICS(60, 0, UNCAPPED),
    /** Their reads that wait, and their pages that are not yet sent. */
    SERVED_READS(34, 0, UNCAPPED),

    /** The newest revocations, which spare most tokens a lookup. */
    REVOCATIONS(1, 1, 48),
    /** Each project's usage, the connections that have ended, and what open ones were told. */
    SUPPORT(8, 8, 48),
    /** The members of the rooms in the lanes that this replica leads. */
    ROOMS(40, 0, UNCAPPED),
    /** The topics that this process watches on replicas. */
    MIRRORED_TOPICS(20, 125, UNCAPPED),
    /** The pages of those that are kept for crowds or wait for the port, and their dictionaries. */
    MIRRORED_PAGES(10, 60, 72);

    private final int onReplica;
    private final int onGateway;
    private final long mostBytes;

    Budget(int onReplica, int onGateway, int mostMib) {
      this.onReplica = onReplica;
      this.onGateway = onGateway;
      this.mostBytes = mostMib * MIB;
    }
  }

  private final long heapBytes;
  private final int shards;
  private final Map<Budget, Long> budgets = new EnumMap<>(Budget.class);

  private HeapPlan(long heapBytes, int cores, boolean isGateway) {
    this.heapBytes = heapBytes;
    this.shards = Math.clamp(heapBytes / HEAP_BYTES_PER_SHARD, 1, Math.min(cores, MAX_SHARDS));
    for (int percent = 100; percent >= 0; percent--) {
      for (var budget : Budget.values()) {
        int share = isGateway ? budget.onGateway : budget.onReplica;
        long wanted = heapBytes / 1000 * share * percent / 100;
        if (share > 0) budgets.put(budget, Math.clamp(wanted, leastOf(budget), budget.mostBytes));
      }
      if (leftBytes() >= leastClientBytes()) break;
    }
  }

  public static HeapPlan ofReplica(long heapBytes, int cores) {
    return new HeapPlan(heapBytes, cores, false);
  }

  public static HeapPlan ofGateway(long heapBytes, int cores) {
    return new HeapPlan(heapBytes, cores, true);
  }

  public static HeapPlan ofThisReplica() {
    return ofThisProcess(false);
  }

  public static HeapPlan ofThisGateway() {
    return ofThisProcess(true);
  }

  /** Those that this kind of process has. */
  public Set<Budget> budgets() {
    return EnumSet.copyOf(budgets.keySet());
  }

  public long bytes(Budget budget) {
    check(budgets.containsKey(budget), "a process draws only on its own kind's budgets");
    return budgets.getOrDefault(budget, 0L);
  }

  /** For what clients keep while they stay: sockets, tokens, subscriptions and topics. */
  public long clientBytes() {
    return Math.max(leftBytes(), leastClientBytes());
  }

  /** The port's threads for subscribers. */
  public int shards() {
    return shards;
  }

  /** Those, and half as many again for publishers. */
  public int portThreads() {
    return shards + Math.ceilDiv(shards, 2);
  }

  /** A measure of the machine, for what lies outside the heap. No budget may be derived from it. */
  public long heapBytes() {
    return heapBytes;
  }

  private static HeapPlan ofThisProcess(boolean isGateway) {
    var runtime = Runtime.getRuntime();
    return new HeapPlan(runtime.maxMemory(), runtime.availableProcessors(), isGateway);
  }

  private long leastOf(Budget budget) {
    return switch (budget) {
      case PUBLISHES -> REQUESTS_BYTES;
      case INPUT -> REQUESTS_BYTES * portThreads();
      // A user who shares it with a greedy one still has room for three of the largest pages.
      case HISTORY_PAGES -> (heapBytes > 100 * MIB ? 6 : 2) * MIB;
      case HALF_SENT_FRAMES, REPLAY_PAGES -> 2 * MIB;
      case COMPRESSION -> 0;
      case REVOCATIONS, SUPPORT, ROOMS -> MIB / 8;
      default -> LEAST_BYTES;
    };
  }

  private long leftBytes() {
    long takenBytes = budgets.values().stream().mapToLong(Long::longValue).sum();
    return heapBytes / 100 * PLANNED_PERCENT - takenBytes;
  }

  private long leastClientBytes() {
    return heapBytes / 100 * LEAST_CLIENTS_PERCENT;
  }
}
