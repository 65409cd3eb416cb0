package lantern.sim.cost;

/**
 * What each piece of work costs a processor. A price is a share of a real profile, divided by how
 * often the work was done. journal/a-scene-where-work-costs-time.md has the profiles and the sums.
 *
 * <p>"Calm" and "heal" are phases of a region of 40 on real hosts, in ms of processor a second.
 * "Storm" is the profile of 5,500 viewers who return to one replica, in µs a viewer.
 */
public enum Price {
  /** Calm: 103 in sleeping and waking, for some 5,000 wake-ups. */
  WAKE_UP(20, false),
  /** Calm: 153 of the core thread's that no socket, frame or wake-up takes, for 1,380 turns. */
  CORE_TURN(110, false),
  /** A leader of 40 that took 15,000 more acknowledgements a second used 150 more. */
  PEER_FRAME(10, false),
  /** Calm: the same for the thread that serves slices, 20 for 430 turns. */
  LINK_TURN(50, false),
  /** Calm: the core's 30 in sending and half of its 42 in TLS, for 1,400 writes. */
  PEER_WRITE(35, false),
  /** Calm: the core's 18 in receiving and the other half of its TLS, for 2,000 reads. */
  PEER_READ(20, false),
  /** From replica-floor.c and the ciphers' speed: 15 for 28 MB through TLS and to files. */
  PEER_KILOBYTE(0.5, true),
  /** Calm: 34 in the files of the write-ahead log, for 320 writes with an fsync each. */
  FILE_WRITE(30, false),
  /** The rest of that. */
  FSYNC(75, false),
  /** Calm: what the log's thread spends besides, 13 for those 320. */
  WORKER_TASK(40, false),
  /** Calm: 72 of the applying thread's, for the 60,000 events of the lanes that a replica keeps. */
  APPLY_EVENT(1.2, true),
  /** A leader's 25 for 3,750 events, halved since each brings {@linkplain Backends ballast}. */
  NUMBER_EVENT(3.3, true),
  /** Calm: 45 of the upstream thread's in unpacking and filtering, for some 12,000 events. */
  HAND_EVENT_TO_PORT(3.5, true),
  /** A guess, for one poll or one task that finds nothing to do. */
  PORT_STEP(5, false),
  /** Calm: 181 in sending, TLS and the wire, for 15,000 writes. The product assumes the same. */
  CLIENT_WRITE(12, true),
  /** Calm: the port's last 100, for 16,500 deliveries. */
  EVENT_FRAME(6, true),
  /** Heal: sessions, statuses, notices and seals rose by 61, for some 22,000 statuses. */
  OTHER_FRAME(3, true),
  /** Calm: 50 of the 70 in reading from clients, for 2,000 round trips. */
  CLIENT_READ(25, true),
  /** Calm: the other 20, for the 750 events of its own home that a replica's door takes. */
  PUBLISH_EVENT(25, true),
  /** Storm: 355 in the handshake, and 140 in accepting and reading. */
  HANDSHAKE(495, true),
  /** Storm: the upgrade, the token and its revocations. */
  UPGRADE(105, true),
  /** Storm: 130 in subscribing and encoding pages, for six topics. */
  SUBSCRIBE(22, true),
  /** Storm: 220 in replay reads, for six topics. */
  LOG_READ(37, true),
  /** Storm: 275 on the links, for the three topics of another column. Each end pays this. */
  REMOTE_READ(45, true),
  /** Calm: the compilers, the collector, the admin port and the small threads, 150 in all. */
  RUNTIME_FOR_10_MS(1500, false);

  private final double nanos;
  private final boolean isPerClient;

  /**
   * @param isPerClient the work grows with the viewers and events, so each simulated one pays for
   *     all that it stands for
   */
  Price(double micros, boolean isPerClient) {
    this.nanos = 1000 * micros;
    this.isPerClient = isPerClient;
  }

  double nanos(int scale) {
    return isPerClient ? nanos * scale : nanos;
  }
}
