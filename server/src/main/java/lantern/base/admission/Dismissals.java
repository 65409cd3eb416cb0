package lantern.base.admission;

/**
 * Whom a replica's client port is to send to other replicas.
 *
 * @param onlyMovable they go to even the region out, so only those who allow that are sent
 * @param publishersToo a publisher's connection ends with its next answer
 */
public record Dismissals(int viewersPerSecond, boolean onlyMovable, boolean publishersToo) {
  public static final Dismissals NONE = new Dismissals(0, false, false);
}
