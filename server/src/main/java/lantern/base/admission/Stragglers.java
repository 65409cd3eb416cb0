package lantern.base.admission;

import java.util.ArrayDeque;

/**
 * Finds the requests inside a door that much later ones have overtaken. They wait for one slow
 * lane, whose leader bounds that queue, and say nothing of the home's other lanes.
 */
final class Stragglers {
  private static final long OVERTAKEN_BY_NANOS = AdmissionWindow.PATIENCE_NANOS / 2;

  /** One request's place in the order of going in. */
  static final class Ticket {
    private final long bytes;
    private final long atNanos;
    private boolean isOut;
    private boolean isOvertaken;

    private Ticket(long bytes, long atNanos) {
      this.bytes = bytes;
      this.atNanos = atNanos;
    }

    boolean isOvertaken() {
      return isOvertaken;
    }
  }

  /** From the oldest that is inside and not overtaken. Each is answered within 5 s. */
  private final ArrayDeque<Ticket> inOrder = new ArrayDeque<>();

  private long bytes;

  long bytes() {
    return bytes;
  }

  Ticket noteIn(long requestBytes, long nowNanos) {
    inOrder.addLast(new Ticket(requestBytes, nowNanos));
    return inOrder.getLast();
  }

  void noteOut(Ticket ticket) {
    ticket.isOut = true;
    if (ticket.isOvertaken) bytes -= ticket.bytes;
    while (!inOrder.isEmpty() && inOrder.getFirst().isOut) inOrder.removeFirst();
  }

  void noteStored(Ticket ticket) {
    while (!inOrder.isEmpty() && ticket.atNanos - inOrder.getFirst().atNanos > OVERTAKEN_BY_NANOS) {
      Ticket earlier = inOrder.removeFirst();
      earlier.isOvertaken = !earlier.isOut;
      if (earlier.isOvertaken) bytes += earlier.bytes;
    }
  }
}
