package lantern.edge.delivery;

/**
 * Finds a topic's oldest good cursor by halving, since a read says only whether its own is good.
 * Each method gives the next cursor to try.
 */
final class OldestSearch {
  private long lost;
  private long good;

  OldestSearch(long head) {
    good = head;
  }

  /** The event after this has expired, or a reset has followed. */
  long afterLost(long seq) {
    lost = seq;
    return middle();
  }

  long afterGood(long seq) {
    good = seq;
    return middle();
  }

  /** Whether no earlier cursor can be good. */
  boolean isFound(long seq) {
    return seq == lost + 1;
  }

  /** Whether the next cursor is the head, or has been found good already. */
  boolean isOver() {
    return middle() == good;
  }

  private long middle() {
    return lost + Math.ceilDiv(good - lost, 2);
  }
}
