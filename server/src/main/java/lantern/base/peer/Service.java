package lantern.base.peer;

/**
 * The part of a replica that a link talks to. The order is part of the peer format, so a new one
 * goes last. A peer that does not know it closes that link alone.
 */
public enum Service {
  /** Heartbeats and consensus, inside a region. */
  CONTROL,
  /** Copies of lanes inside a region, and the publishes that {@link #FORWARD} does not carry. */
  BULK,
  RELAY,

  /** What a home that recovers asks of the other regions. */
  RECOVERY,

  /** The only one that a gateway may use, and served apart from the others. */
  GATEWAY,

  /** A link that the other end asked for, since it cannot dial this one. */
  CALL_BACK,

  /** A leader's word to a neighbour that it does not hear. That one need not list the caller. */
  ROLL_CALL,

  /** Publishes on their way to a leader, so that they never queue behind copies of lanes. */
  FORWARD,

  /** Which homes have been replaced. The callee need not list the caller. */
  FENCE
}
