package lantern.replication.wan;

import java.nio.ByteBuffer;
import lantern.base.peer.WireReader;

/**
 * What leads every datagram.
 *
 * @param session names one life of the sender's end of the link
 * @param peerSession the receiver's, as the sender last heard it
 * @param number counts the session's datagrams, and wraps
 * @param placeInGroup how many datagrams of its parity group came before it
 * @param clockBoundNanos the sender's bound on the receiver's clock
 * @param isData it counts against the granted rate, as all but a datagram of control messages do
 * @param pace what holds the sender back
 * @param slackNanos how late its next datagrams may be with nothing wrong
 * @param demand the bytes a second that the sender must carry to keep up
 * @param grant the sender's verdict on the opposite direction
 */
record Header(
    int session,
    int peerSession,
    int number,
    Kind kind,
    int placeInGroup,
    long sentAtNanos,
    long clockBoundNanos,
    boolean isData,
    Pace pace,
    long slackNanos,
    long demand,
    RateGrant grant) {

  /** The order is part of the peer format. */
  enum Kind {
    MESSAGES,
    FIRST_PARITY,
    SECOND_PARITY
  }

  /** The order is part of the peer format. */
  enum Pace {
    FREE,
    GRANTED_RATE,
    /** It is sending less than it may, since it seems to have filled a queue that others share. */
    YIELDING
  }

  static final int BYTES = 39;
  static final int SENT_AT_OFFSET = 15;

  private static final Kind[] KINDS = Kind.values();
  private static final Pace[] PACES = Pace.values();
  private static final int DATA = 1;
  private static final int LIMITED = 2;
  private static final int LOSSY = 4;
  private static final int OVERFLOWING = 128;
  private static final RateGrant.Queue[] QUEUES = RateGrant.Queue.values();
  private static final double RATE_STEPS = 1024;
  private static final long NANOS_PER_MILLI = 1_000_000;

  void write(ByteBuffer out) {
    int flags = (isData ? DATA : 0) | (grant.limited() ? LIMITED : 0) | (grant.lossy() ? LOSSY : 0);
    flags |= grant.queue().ordinal() << 3 | grant.yieldsAt().ordinal() << 5;
    if (grant.overflowing()) flags |= OVERFLOWING;
    out.putInt(session).putInt(peerSession).putInt(number);
    out.put((byte) (kind.ordinal() << 4 | pace.ordinal()))
        .put((byte) flags)
        .put((byte) placeInGroup);
    out.putLong(sentAtNanos).putLong(clockBoundNanos);
    out.putShort(packSpan(slackNanos)).putShort(packRate(demand));
    out.putShort(packRate(grant.rate())).putShort(packSpan(grant.extraDelayNanos()));
  }

  static Header read(ByteBuffer in) {
    if (in.remaining() < BYTES) throw new WireReader.Malformed("a datagram is cut short");
    int session = in.getInt();
    int peerSession = in.getInt();
    int number = in.getInt();
    int choices = Byte.toUnsignedInt(in.get());
    int kind = choices >> 4;
    int pace = choices & 0x0F;
    int flags = in.get();
    int placeInGroup = Byte.toUnsignedInt(in.get());
    if (kind >= KINDS.length || pace >= PACES.length || placeInGroup >= Parity.MAX_GROUP + 2) {
      throw new WireReader.Malformed("a datagram's header is out of range");
    }
    return new Header(
        session,
        peerSession,
        number,
        KINDS[kind],
        placeInGroup,
        in.getLong(),
        in.getLong(),
        (flags & DATA) != 0,
        PACES[pace],
        unpackSpan(in.getShort()),
        unpackRate(in.getShort()),
        new RateGrant(
            Math.max(RateControl.MIN_RATE, unpackRate(in.getShort())),
            (flags & LIMITED) != 0,
            (flags & LOSSY) != 0,
            QUEUES[flags >> 3 & 3],
            (flags & OVERFLOWING) != 0,
            QUEUES[flags >> 5 & 3],
            unpackSpan(in.getShort())));
  }

  private static short packSpan(long nanos) {
    return (short) Math.clamp(nanos / NANOS_PER_MILLI, 0, Short.MAX_VALUE);
  }

  private static long unpackSpan(short packed) {
    return Math.max(0, packed) * NANOS_PER_MILLI;
  }

  /** A logarithm, which is good to a thousandth. */
  private static short packRate(long rate) {
    return (short) Math.min(Short.MAX_VALUE, Math.round(Math.log1p((double) rate) * RATE_STEPS));
  }

  private static long unpackRate(short packed) {
    return Math.clamp(Math.round(Math.expm1(packed / RATE_STEPS)), 0, RateControl.MAX_RATE);
  }
}
