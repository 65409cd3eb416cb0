package lantern.base.cluster;

/**
 * Those who vote in a region, by one replica's log.
 *
 * @param changes how often its lanes have gained or lost one, in all
 * @param backers as many or, if they are not most of the region, all who hold their log
 */
public record Voters(int count, long changes, int backers) {
  public static final Voters NONE = new Voters(0, 0);

  public Voters(int count, long changes) {
    this(count, changes, count);
  }

  public Voters backedBy(int replicas) {
    return new Voters(count, changes, Math.max(count, replicas));
  }
}
