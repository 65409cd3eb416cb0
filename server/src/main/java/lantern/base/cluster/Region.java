package lantern.base.cluster;

/** A region, by the name that starts its topics. */
public record Region(String name) {
  // Written out because it is a key on every turn, and the quick compiler inlines no record's own.
  @Override
  public boolean equals(Object other) {
    return other instanceof Region that && name.equals(that.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
