package lantern.replication.relay;

import lantern.base.log.Entry;

/** Counts what comes in of one home's lanes. */
final class RelayCounters {
  private long eventsReceived;
  private long eventsAdmitted;
  private long bytesReceived;
  private long bytesRepeated;
  private long routeChanges;

  void received(Entry entry) {
    eventsReceived += entry.eventCount();
    bytesReceived += entry.sizeBytes();
  }

  void admitted(Entry entry) {
    eventsAdmitted += entry.eventCount();
  }

  void receivedPiece(int bytes, int repeatedBytes) {
    bytesReceived += bytes;
    bytesRepeated += repeatedBytes;
  }

  /** The start of an entry has arrived for a second time. */
  void receivedAgain(int events) {
    eventsReceived += Math.max(0, events);
  }

  /** An entry whose pieces have been counted is new to the region. */
  void assembled(Entry entry) {
    eventsReceived += entry.eventCount();
    admitted(entry);
  }

  void routeChanged() {
    routeChanges++;
  }

  RelayReport.Totals totals() {
    return new RelayReport.Totals(
        eventsReceived, eventsAdmitted, bytesReceived, bytesRepeated, routeChanges);
  }
}
