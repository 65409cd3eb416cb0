package lantern.peer;

/** The part of a replica that a link talks to. The order is part of the peer format. */
public enum Service {
  CONSENSUS,
  PUBLISH,
  RELAY,

  /** The only one that a gateway may use, and served apart from the others. */
  GATEWAY
}
