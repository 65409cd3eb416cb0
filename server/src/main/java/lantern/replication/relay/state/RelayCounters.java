package lantern.replication.relay.state;

/** Counts what comes in of one home's lanes. */
public final class RelayCounters {
  private long eventsReceived;
  private long eventsAdmitted;
  private long bytesReceived;
  private long bytesRepeated;
  private long routeChanges;

  public void receivedPiece(int bytes, int repeatedBytes) {
    bytesReceived += bytes;
    bytesRepeated += repeatedBytes;
  }

  /** Bytes that were counted as received prove to have reached a neighbour too. */
  public void repeated(long bytes) {
    bytesRepeated += bytes;
  }

  /** The start of an entry has arrived for a second time. */
  public void receivedAgain(int events) {
    eventsReceived += Math.max(0, events);
  }

  /** An entry whose pieces have been counted is new to the region. */
  public void assembled(int events) {
    eventsReceived += events;
    eventsAdmitted += events;
  }

  public void routeChanged() {
    routeChanges++;
  }

  public RelayReport.Totals totals() {
    return new RelayReport.Totals(
        eventsReceived, eventsAdmitted, bytesReceived, bytesRepeated, routeChanges);
  }
}
