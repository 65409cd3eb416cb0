package lantern.base.log;

/** How much space one disk has left. The order is part of the peer format. */
public enum Room {
  PLENTY,
  /** Once most of a home's disks are, it refuses its heaviest topics. */
  SHORT,
  /** Only a reserve is left, for the entries that keep lanes alive. */
  FULL
}
