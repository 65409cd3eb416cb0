package lantern.edge.delivery;

/**
 * What TCP has lately seen of some connections that leave this host. One whose other end is silent
 * is only counted, so a vanished reader or a dead peer speaks for neither side.
 *
 * @param prompt those whose last packet met no queue
 * @param late those whose last packets met one
 * @param packets sent since the last look, as are the rest
 * @param sentBytes that were acknowledged
 */
public record Acks(
    int connections,
    int prompt,
    int late,
    long packets,
    long lostPackets,
    long sentBytes,
    long receivedBytes) {
  public static final Acks NONE = new Acks(0, 0, 0, 0, 0, 0, 0);
  public static final Acks SILENT = new Acks(1, 0, 0, 0, 0, 0, 0);

  private static final int FEW_PACKETS = 8;

  public Acks plus(Acks more) {
    return new Acks(
        connections + more.connections,
        prompt + more.prompt,
        late + more.late,
        packets + more.packets,
        lostPackets + more.lostPackets,
        sentBytes + more.sentBytes,
        receivedBytes + more.receivedBytes);
  }

  /** They share nothing but this host's network, so a queue that all of them meet is there. */
  boolean showAQueue() {
    return prompt == 0 && late > 0;
  }

  /** A full network never stops carrying, as the tunnel of a host that loses time does. */
  boolean showAStall() {
    return packets >= FEW_PACKETS && sentBytes == 0;
  }

  double lostShare() {
    return Math.clamp((double) lostPackets / Math.max(1, packets), 0, 1);
  }
}
