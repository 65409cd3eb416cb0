package lantern.base.meter;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** The meters of one process. Its parts write to them, and the admin port reads them. */
public final class Meters {
  private static final int BUSIEST_PROJECTS = 16;

  /** All of them at one moment. The busiest projects are looked for only if they are wanted. */
  public record Snapshot(
      List<Usage> limits,
      List<Refusals.Refused> refused,
      Histogram.Snapshot acknowledgement,
      Histogram.Snapshot delivery,
      RevocationMeters revocations,
      PresenceMeters presence,
      Supplier<List<ProjectUsage>> busiestProjects) {}

  public final Refusals refusals = new Refusals();
  public final RevocationMeters revocations = new RevocationMeters();
  public final PresenceMeters presence = new PresenceMeters();

  /** From reading a publish to its acknowledgement, for each event. */
  public final Histogram acknowledgement = new Histogram();

  /** From an event's arrival in this process to its write to a live subscriber's socket. */
  public final Histogram delivery = new Histogram();

  private final Queue<Supplier<Usage>> limits = new ConcurrentLinkedQueue<>();

  public final UsageLedger usage;

  /** For what support staff are shown of connections: ended ones, and what open ones were told. */
  public final long connectionRecordBytes;

  /** For a port that serves no real client. */
  public Meters() {
    this(1 << 20);
  }

  /**
   * @param supportBytes for usage, and for the records of connections
   */
  public Meters(long supportBytes) {
    this.usage = new UsageLedger(supportBytes / 2);
    this.connectionRecordBytes = supportBytes / 2;
  }

  /** Registers a limit, once, at the start. It is read from another thread. */
  public void watch(Supplier<Usage> limit) {
    limits.add(limit);
  }

  public Snapshot snapshot(long nowNanos) {
    return new Snapshot(
        limits.stream().map(Supplier::get).toList(),
        refusals.recent(nowNanos),
        acknowledgement.snapshot(),
        delivery.snapshot(),
        revocations,
        presence,
        () -> usage.first(BUSIEST_PROJECTS, ProjectUsage.BUSIEST_FIRST, _ -> true, nowNanos));
  }
}
