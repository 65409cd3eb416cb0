package lantern.replication.relay.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.wan.Priority;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Shares each link's rate among the lanes that use it, a piece at a time. They take turns, but
 * while the link has room for all, those that are live go before those that are catching up.
 */
public final class LinkScheduler {
  /** What one lane sends to one puller. */
  public interface Sender {
    WanLink link();

    /** Whether the scheduler has anything to do for it. */
    boolean isActive(long nowNanos);

    /** The kind of piece that it would send now, if any. */
    @Nullable Priority due(long nowNanos);

    void sendPiece(Priority priority, long nowNanos);

    /** Ends a turn by telling what has been passed. Returns the latest time for the next. */
    long finishTurn(boolean linkIsReady, long nowNanos);
  }

  /** One link's senders, the next in turn first. */
  private static final class Queue {
    final List<Sender> senders = new ArrayList<>();
    boolean stirred;
    long dueNanos;
  }

  private final Map<WanLink, Queue> queues = new LinkedHashMap<>();

  /** The sender may have something new to send. */
  public void add(Sender sender) {
    var queue = queues.computeIfAbsent(sender.link(), _ -> new Queue());
    if (!queue.senders.contains(sender)) queue.senders.add(sender);
    queue.stirred = true;
  }

  /** Sends what the links have room for, and returns the latest time for the next turn. */
  public long turn(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    for (var each = queues.entrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      var queue = entry.getValue();
      if (queue.stirred || nowNanos >= queue.dueNanos) serve(entry.getKey(), queue, nowNanos);
      if (queue.senders.isEmpty()) each.remove();
      else nextNanos = Math.min(nextNanos, queue.dueNanos);
    }
    return nextNanos;
  }

  private static void serve(WanLink link, Queue queue, long nowNanos) {
    boolean ranOut = fill(link, queue.senders, nowNanos);
    queue.stirred = false;
    // Waking for each datagram would cost more than it smooths.
    queue.dueNanos =
        ranOut
            ? Long.MAX_VALUE
            : Math.max(link.readyAtNanos(), nowNanos + RelayTiming.FAST_NANOS / 25);
    for (var sender : queue.senders) {
      queue.dueNanos = Math.min(queue.dueNanos, sender.finishTurn(ranOut, nowNanos));
    }
    queue.senders.removeIf(sender -> !sender.isActive(nowNanos));
  }

  /** Returns whether it was the pieces that ran out, and not the link's room. */
  private static boolean fill(WanLink link, List<Sender> senders, long nowNanos) {
    boolean isFull = link.outbound().isFull(2 * link.demand());
    while (true) {
      int chosen = -1;
      Priority priority = null;
      for (int i = 0; i < senders.size() && priority != Priority.FRESH; i++) {
        if (priority != null && isFull) break;
        var due = senders.get(i).due(nowNanos);
        if (due != null && (priority == null || due == Priority.FRESH)) {
          chosen = i;
          priority = due;
        }
      }
      if (priority == null) return true;
      if (!link.isReady(nowNanos)) return false;
      var sender = senders.remove(chosen);
      senders.add(sender);
      sender.sendPiece(priority, nowNanos);
    }
  }
}
