package lantern.delivery;

/** The running figures behind a {@link Tally}. */
final class Counts {
  long subscriptions;
  long laggards;
  long deliveries;
  long expiredResets;
  long unknownResets;
  long requestedResets;

  Tally tally() {
    return new Tally(
        subscriptions, laggards, deliveries, expiredResets, unknownResets, requestedResets);
  }
}
