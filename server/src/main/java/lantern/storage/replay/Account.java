package lantern.storage.replay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import lantern.base.fairness.Shares;
import lantern.base.topic.Topics.Read;

/**
 * What one reader has asked for and been given. A reader is a gateway, or the replica's own client
 * port. Any thread.
 */
final class Account {
  static final int REFUSED = -1;

  /** Up to this many waiting reads have the first rank. Each doubling is one rank further back. */
  private static final int FIRST_RANK_READS = 8;

  /** A user's ranks end early, so that one who floods still has its quiet connections served. */
  private static final int USER_RANKS = 7;

  private static final int CONNECTION_RANKS = 8;

  /** A project with this many reads waiting is busy, and ranks just behind a quiet one. */
  private static final int BUSY_PROJECT_READS = 32;

  private static final int PROJECT_RANKS = 2;

  /** Reads that come in greater numbers than this are a crowd. */
  private static final int LONE_READS = 64;

  private static final long LONE_PERIOD_NANOS = MILLISECONDS.toNanos(50);

  private static final int MIN_WINDOW = 16;
  private static final int MAX_WINDOW = 8192;

  /** Whether it is given events as they are stored. */
  final boolean isPacked;

  private final LongSupplier budgetBytes;
  private final AtomicLong unreleasedBytes = new AtomicLong();
  private final Object2IntOpenHashMap<Object> readsByUser = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<Object> readsByProject = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<Object> readsByConnection = new Object2IntOpenHashMap<>();

  /** For each rank, the reads of that rank or a better one that came in this period. */
  private final int[] arrivals = new int[USER_RANKS * CONNECTION_RANKS * PROJECT_RANKS];

  private final int[] arrivalsBefore = new int[arrivals.length];
  private long period;
  private volatile int window = MAX_WINDOW;
  private volatile boolean isClosed;

  Account(boolean isPacked, LongSupplier budgetBytes) {
    this.isPacked = isPacked;
    this.budgetBytes = budgetBytes;
  }

  /**
   * Counts a read as waiting, and returns its rank: 0 for a user, a project and a connection that
   * have few others, or {@link #REFUSED} for a user who has too many of the places.
   */
  synchronized int admit(Read read, long placesLeft) {
    var asker = read.asker();
    if (!Shares.admits(readsByUser.getInt(asker.user()), placesLeft)) return REFUSED;
    int userRank = rankOf(readsByUser.addTo(asker.user(), 1), USER_RANKS);
    int connectionRank = rankOf(readsByConnection.addTo(asker.connection(), 1), CONNECTION_RANKS);
    boolean isBusy = readsByProject.addTo(read.topic().project(), 1) >= BUSY_PROJECT_READS;
    return (userRank * CONNECTION_RANKS + connectionRank) * PROJECT_RANKS + (isBusy ? 1 : 0);
  }

  synchronized void leave(Read read) {
    countDown(readsByUser, read.asker().user());
    countDown(readsByProject, read.topic().project());
    countDown(readsByConnection, read.asker().connection());
  }

  /**
   * Notes that a read has come, and says whether it is alone: few others that rank as well have
   * just come. A crowd keeps the budget spent, so a quiet connection's first page may overdraw it,
   * and further if its project is quiet too.
   */
  synchronized boolean arrivesAlone(int rank, boolean isFirstPage, long nowNanos) {
    long passed = Math.floorDiv(nowNanos, LONE_PERIOD_NANOS) - period;
    if (passed != 0) {
      period += passed;
      Arrays.setAll(arrivalsBefore, i -> passed == 1 ? arrivals[i] : 0);
      Arrays.fill(arrivals, 0);
    }
    for (int i = rank; i < arrivals.length && arrivals[i] <= LONE_READS; i++) arrivals[i]++;
    if (arrivals[rank] + arrivalsBefore[rank] > LONE_READS) return false;
    if (!isFirstPage || rank / PROJECT_RANKS % CONNECTION_RANKS != 0) return isReady();
    boolean isProjectQuiet = rank % PROJECT_RANKS == 0;
    return isProjectQuiet ? mayOverdraw() : unreleasedBytes.get() < 2 * budgetBytes.getAsLong();
  }

  /** Past this no page is filled, even for a read that came alone. */
  boolean mayOverdraw() {
    return unreleasedBytes.get() < 3 * budgetBytes.getAsLong();
  }

  /**
   * Counts bytes as given or, if negative, as released. True if it has just become ready, or may
   * have done so unseen, as a gateway's does when its budget grows.
   */
  boolean charge(long bytes) {
    long after = unreleasedBytes.addAndGet(bytes);
    long half = budgetBytes.getAsLong() / 2;
    return (after <= half && after - bytes > half) || (after == 0 && isPacked);
  }

  /** Whether it has room enough to make a pass worth while. */
  boolean isReady() {
    return unreleasedBytes.get() <= budgetBytes.getAsLong() / 2;
  }

  boolean isFull() {
    return unreleasedBytes.get() >= budgetBytes.getAsLong();
  }

  /** About how many reads fit its budget. Looking up more in one pass would be wasted. */
  int window() {
    return window;
  }

  /** Threads may race here, and do no harm. */
  void notePass(boolean allFitted) {
    int before = window;
    window = Math.clamp(allFitted ? before + before / 4 : before / 2, MIN_WINDOW, MAX_WINDOW);
  }

  void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  private static void countDown(Object2IntOpenHashMap<Object> reads, Object party) {
    if (reads.addTo(party, -1) == 1) reads.removeInt(party);
  }

  private static int rankOf(int otherReads, int ranks) {
    int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(otherReads / FIRST_RANK_READS);
    return Math.min(doublings, ranks - 1);
  }
}
