package lantern.base.peer;

/** A protocol core that talks over links. It has no socket, file, clock or thread of its own. */
public interface Endpoint {
  /** Takes a message from a link that is up, dialled by either side. Malformed input closes it. */
  void receive(Link link, WireReader message, long nowNanos);

  /**
   * Runs after each burst of input, up to thousands of times a second, so it must be cheap when
   * nothing is due. Returns the latest time for the next turn.
   */
  long turn(long nowNanos);
}
