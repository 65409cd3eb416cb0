package lantern.base.cluster;

/** One numbered slice of a home's log. */
public record LaneId(Region home, int number) {
  // Written out because it is a key on every turn, and the quick compiler inlines no record's own.
  @Override
  public boolean equals(Object other) {
    return other instanceof LaneId that && number == that.number && home.equals(that.home);
  }

  @Override
  public int hashCode() {
    return 31 * home.hashCode() + number;
  }

  @Override
  public String toString() {
    return home + "/" + number;
  }
}
