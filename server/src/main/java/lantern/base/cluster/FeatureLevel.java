package lantern.base.cluster;

/**
 * A set of formats and rules that every process of a cluster must know before any of them uses it.
 *
 * <p>To add a level, add a constant at the end, and ask {@link Levels#allows} before writing what
 * is new. The folder's format, the peer format and the upgrade all follow from this list.
 */
public enum FeatureLevel {
  BASE("0.5.0"),
  RELEASE_0_6("0.6.0"),
  RELEASE_0_7("0.7.0"),
  RELEASE_0_8("0.8.0");

  private static final FeatureLevel[] ALL = values();
  public static final FeatureLevel NEWEST = ALL[ALL.length - 1];

  /**
   * Every process of this release has it in force. The levels below it only name what old folders
   * and logs record.
   */
  public static final FeatureLevel OLDEST = RELEASE_0_7;

  private final String firstRelease;

  FeatureLevel(String firstRelease) {
    this.firstRelease = firstRelease;
  }

  /** The nearest that this release has, since a later one may name a level that it lacks. */
  public static FeatureLevel nearest(long number) {
    return ALL[Math.clamp(number, 1, ALL.length) - 1];
  }

  /** As operators see it, and as it is stored and sent. The first is 1. */
  @SuppressWarnings("EnumOrdinal")
  public int number() {
    return ordinal() + 1;
  }

  public String firstRelease() {
    return firstRelease;
  }

  public boolean isBelow(FeatureLevel other) {
    return compareTo(other) < 0;
  }

  public FeatureLevel max(FeatureLevel other) {
    return isBelow(other) ? other : this;
  }

  public FeatureLevel min(FeatureLevel other) {
    return isBelow(other) ? this : other;
  }
}
