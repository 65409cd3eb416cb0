package lantern.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import lantern.cluster.LaneId;

/**
 * Waiting reads, in two orders at once. By lane, they are first come, first served, with the lanes
 * in rotation, which shares what is loaded from disk. By rank, the user with the fewest reads goes
 * first, and among its reads those whose connection had the fewest, so that nobody waits behind a
 * flood. Any thread.
 */
final class ReadQueue {
  /** Up to this many reads have the first rank. Each doubling is one rank further back. */
  private static final int FIRST_RANK_READS = 8;

  private static final class User {
    final Buckets<Integer, Ticket> tickets = new Buckets<>(new TreeMap<>());
    int count;
  }

  private static final class Ticket {
    final WaitingRead request;
    final User user;
    final int rank;

    Ticket(WaitingRead request, User user, int rank) {
      this.request = request;
      this.user = user;
      this.rank = rank;
    }
  }

  private final Buckets<LaneId, Ticket> byLane = new Buckets<>(new LinkedHashMap<>());
  private final Buckets<Integer, User> byRank = new Buckets<>(new TreeMap<>());
  private final Map<Object, User> users = new HashMap<>();
  private final Map<Object, Integer> countByConnection = new HashMap<>();
  private final Set<LaneId> claimed = new HashSet<>();
  private final List<Runnable> onNewLane = new ArrayList<>();
  private Runnable onRanksDiffer = () -> {};
  private int size;

  synchronized void whenALaneGetsReads(Runnable wake) {
    onNewLane.add(wake);
  }

  synchronized void whenRanksDiffer(Runnable wake) {
    onRanksDiffer = wake;
  }

  synchronized void add(WaitingRead request) {
    var asker = request.read().asker();
    var user = users.computeIfAbsent(asker.user(), _ -> new User());
    int rank = rankOf(countByConnection.merge(asker.connection(), 1, Integer::sum));
    var ticket = new Ticket(request, user, rank);
    byLane.add(request.lane(), ticket);
    user.tickets.add(rank, ticket);
    count(user, 1);
    if (byLane.size(request.lane()) == 1) onNewLane.forEach(Runnable::run);
    if (doRanksDiffer()) onRanksDiffer.run();
  }

  /** A lane that has reads and no server. */
  synchronized Optional<LaneId> claimLane() {
    for (LaneId lane : byLane.queues().keySet()) if (claimed.add(lane)) return Optional.of(lane);
    return Optional.empty();
  }

  /** Sends the lane to the back. */
  synchronized void release(LaneId lane) {
    claimed.remove(lane);
    var tickets = byLane.queues().get(lane);
    if (tickets != null) byLane.queues().putLast(lane, tickets);
  }

  /** The lane's oldest read. */
  synchronized Optional<WaitingRead> take(LaneId lane) {
    return Optional.ofNullable(byLane.queues().get(lane)).map(queue -> remove(queue.getFirst()));
  }

  /** The first read by rank, unless all rank alike. */
  synchronized Optional<WaitingRead> takeAheadOfOthers() {
    return doRanksDiffer() ? Optional.of(remove(byRank.first().tickets.first())) : Optional.empty();
  }

  synchronized int size(LaneId lane) {
    return byLane.size(lane);
  }

  synchronized int size() {
    return size;
  }

  private boolean doRanksDiffer() {
    return size > 1 && (byRank.queues().size() > 1 || byRank.first().tickets.queues().size() > 1);
  }

  private WaitingRead remove(Ticket ticket) {
    var asker = ticket.request.read().asker();
    byLane.remove(ticket.request.lane(), ticket);
    ticket.user.tickets.remove(ticket.rank, ticket);
    count(ticket.user, -1);
    if (ticket.user.count == 0) users.remove(asker.user());
    countByConnection.computeIfPresent(asker.connection(), (_, n) -> n == 1 ? null : n - 1);
    return ticket.request;
  }

  private void count(User user, int change) {
    int before = rankOf(user.count);
    user.count += change;
    size += change;
    if (rankOf(user.count) == before) return;
    byRank.remove(before, user);
    if (user.count > 0) byRank.add(rankOf(user.count), user);
  }

  /** Having no read is a rank of its own. */
  private static int rankOf(int reads) {
    if (reads == 0) return -1;
    return Integer.SIZE - Integer.numberOfLeadingZeros((reads - 1) / FIRST_RANK_READS);
  }
}
