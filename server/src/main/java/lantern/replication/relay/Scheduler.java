package lantern.replication.relay;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.replication.wan.Priority;
import lantern.replication.wan.WanLink;

/**
 * Shares each link's rate among the lanes that use it, a piece at a time. They take turns, but
 * while the link has room for all, those that are live go before those that are catching up.
 */
final class Scheduler {
  /** One link's children, the next in turn first. */
  private static final class Queue {
    final List<Child> children = new ArrayList<>();
    boolean stirred;
    long dueNanos;
  }

  private final Map<WanLink, Queue> queues = new LinkedHashMap<>();

  /** The child may have something new to send. */
  void add(Child child) {
    var queue = queues.computeIfAbsent(child.link(), _ -> new Queue());
    if (!queue.children.contains(child)) queue.children.add(child);
    queue.stirred = true;
  }

  /** Sends what the links have room for, and returns the latest time for the next turn. */
  long turn(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    for (var each = queues.entrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      var queue = entry.getValue();
      if (queue.stirred || nowNanos >= queue.dueNanos) serve(entry.getKey(), queue, nowNanos);
      if (queue.children.isEmpty()) each.remove();
      else nextNanos = Math.min(nextNanos, queue.dueNanos);
    }
    return nextNanos;
  }

  private static void serve(WanLink link, Queue queue, long nowNanos) {
    boolean ranOut = fill(link, queue.children, nowNanos);
    queue.stirred = false;
    // Waking for each datagram would cost more than it smooths.
    queue.dueNanos =
        ranOut ? Long.MAX_VALUE : Math.max(link.readyAtNanos(), nowNanos + Beats.FAST_NANOS / 25);
    for (var child : queue.children) {
      queue.dueNanos = Math.min(queue.dueNanos, child.finishTurn(ranOut, nowNanos));
    }
    queue.children.removeIf(child -> !child.isActive(nowNanos));
  }

  /** Returns whether it was the pieces that ran out, and not the link's room. */
  private static boolean fill(WanLink link, List<Child> children, long nowNanos) {
    boolean isFull = link.outbound().isFull(2 * link.demand());
    while (true) {
      int chosen = -1;
      Priority priority = null;
      for (int i = 0; i < children.size() && priority != Priority.FRESH; i++) {
        if (priority != null && isFull) break;
        var due = children.get(i).due(nowNanos);
        if (due != null && (priority == null || due == Priority.FRESH)) {
          chosen = i;
          priority = due;
        }
      }
      if (priority == null) return true;
      if (!link.isReady(nowNanos)) return false;
      var child = children.remove(chosen);
      children.add(child);
      child.sendPiece(priority, nowNanos);
    }
  }
}
