package lantern.edge.delivery;

/**
 * What a {@link Delivery} holds now, and has done since it began.
 *
 * @param laggards sessions whose outlet is full
 */
public record Tally(
    long subscriptions,
    long laggards,
    long deliveries,
    long expiredResets,
    long unknownResets,
    long requestedResets) {
  public static final Tally ZERO = new Tally(0, 0, 0, 0, 0, 0);

  public Tally plus(Tally other) {
    return new Tally(
        subscriptions + other.subscriptions,
        laggards + other.laggards,
        deliveries + other.deliveries,
        expiredResets + other.expiredResets,
        unknownResets + other.unknownResets,
        requestedResets + other.requestedResets);
  }
}
