package lantern.base.cluster;

/** A replica, by its id in the config file. It outlives the machine and the disk. */
public record ReplicaId(String name) implements Comparable<ReplicaId> {
  @Override
  public int compareTo(ReplicaId other) {
    return name.compareTo(other.name);
  }

  // Written out because it is a key on every turn, and the quick compiler inlines no record's own.
  @Override
  public boolean equals(Object other) {
    return other instanceof ReplicaId that && name.equals(that.name);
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
