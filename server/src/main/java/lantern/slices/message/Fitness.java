package lantern.slices.message;

/** Whether a replica should be used by gateways. */
public enum Fitness {
  /**
   * Starting or stopping. A gateway stays on it only for want of another, and never moves to it.
   */
  NOT_READY,

  /** It stalls, so a gateway prefers another that is as fresh. */
  SICK,
  WELL,

  /** Its home was replaced, so it will not be ready again. It is sent as a field of its own. */
  FENCED;

  public static Fitness of(boolean ready, boolean sick) {
    if (!ready) return NOT_READY;
    return sick ? SICK : WELL;
  }
}
