package lantern.base.cluster;

/**
 * From what size a region shares out its work. No setting changes it; the simulator lowers the
 * sizes, so that small worlds meet what large regions do.
 *
 * @param wholeKeepers how many a column must have before anyone gives up a copy of its lanes
 * @param forwardingFrom the size from which followers pass a leader's entries on
 * @param forwarders how many followers then get them from the leader itself
 * @param overlapFromBytes a batch this large is worth its fixed price, so it does not wait for the
 *     one before it to commit
 */
public record Layout(
    int twoColumnsFrom,
    int fourColumnsFrom,
    int wholeKeepers,
    int forwardingFrom,
    int forwarders,
    int overlapFromBytes) {
  public static final Layout DEFAULT = new Layout(16, 32, 3, 16, 6);

  public Layout(
      int twoColumnsFrom,
      int fourColumnsFrom,
      int wholeKeepers,
      int forwardingFrom,
      int forwarders) {
    this(twoColumnsFrom, fourColumnsFrom, wholeKeepers, forwardingFrom, forwarders, 256 << 10);
  }

  int columns(int replicas) {
    if (replicas >= fourColumnsFrom) return 4;
    return replicas >= twoColumnsFrom ? 2 : 1;
  }
}
