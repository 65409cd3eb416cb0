package lantern.base.cluster;

/**
 * Those who vote in a region, by one replica's log.
 *
 * @param changes how often its lanes have gained or lost one, in all
 */
public record Voters(int count, long changes) {
  public static final Voters NONE = new Voters(0, 0);
}
