package lantern.edge.delivery;

/** The running figures behind a {@link Tally}. */
final class Counts {
  private long subscriptions;
  private long laggards;
  private long deliveries;
  private long deliveredBytes;
  private long expiredResets;
  private long unknownResets;
  private long requestedResets;

  void addSubscriptions(int more) {
    subscriptions += more;
  }

  void addLaggards(int more) {
    laggards += more;
  }

  void addDelivery(int bytes) {
    deliveries++;
    deliveredBytes += bytes;
  }

  long deliveries() {
    return deliveries;
  }

  long deliveredBytes() {
    return deliveredBytes;
  }

  void addReset(Frame.Reason reason) {
    switch (reason) {
      case EXPIRED -> expiredResets++;
      case UNKNOWN_CURSOR -> unknownResets++;
      case REQUESTED -> requestedResets++;
    }
  }

  Tally tally() {
    return new Tally(
        subscriptions, laggards, deliveries, expiredResets, unknownResets, requestedResets);
  }
}
