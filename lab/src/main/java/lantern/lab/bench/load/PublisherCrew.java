package lantern.lab.bench.load;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lantern.lab.bench.load.RunPlan.Share;
import lantern.lab.bench.load.RunPlan.Site;
import lantern.lab.bench.report.Audit;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.EventSchedule;
import lantern.lab.bench.workload.Payloads;
import lantern.lab.bench.workload.Stamp;
import lantern.lab.bench.workload.Workload.Phase;
import org.jspecify.annotations.Nullable;

/** Publishes this process's topics, each in its home, and keeps account of the answers. */
sealed class PublisherCrew extends Crew permits FloodCrew {
  private static final long TICK_MICROS = 500;
  private static final long IDLE_TICK_MICROS = 50_000;

  /** Carries events to one site's servers, and tells the crew what became of each. */
  interface Outlet {
    void offer(Stamp event);

    /** Opens the connections that are missing, and sends what waits. */
    void flush(long nowMicros);

    boolean connected();

    boolean idle();
  }

  /**
   * The board, the slow readers' topics and the unwatched ones are {@code steady}: phases leave
   * their rate alone.
   */
  private record Home(String region, EventSchedule ordinary, EventSchedule steady, Outlet outlet) {}

  final Payloads payloads;
  private final List<Home> homes = new ArrayList<>();

  /** For each topic, the highest seq acknowledged and the digest, as the halves of a long. */
  private final Int2LongOpenHashMap ledger = new Int2LongOpenHashMap();

  PublisherCrew(Setting setting, SplittableRandom random) {
    this(setting, random, 0, setting.plan().catalog().board(), setting.plan().catalog().size());
  }

  /**
   * The ordinary topics are numbered from {@code first}, and the steady ones from {@code steady}.
   */
  PublisherCrew(Setting setting, SplittableRandom random, int first, int steady, int end) {
    super(setting, publishes(setting) ? TICK_MICROS : IDLE_TICK_MICROS, null, random);
    payloads = new Payloads(workload, random.split());
    for (Share share : setting.shares()) {
      Site site = setting.plan().sites().get(share.site());
      if (site.publish().isEmpty()) continue;
      Outlet outlet =
          switch (setting.plan().dialect()) {
            case LANTERN -> new LanternOutlet(this, site, share.index());
            case NATS -> new PeerOutlet.Nats(this, site.publish().getFirst());
            case JETSTREAM -> new PeerOutlet.JetStream(this, site.publish().getFirst());
            case NCHAN -> new PeerOutlet.Nchan(this, site.publish().getFirst());
          };
      homes.add(
          new Home(
              site.region(), source(share, first, steady), source(share, steady, end), outlet));
    }
    // Growing a table of millions would stall the schedule.
    ledger.ensureCapacity(
        (end - first)
            / setting.plan().sites().size()
            / setting.shares().getFirst().count()
            * homes.size());
  }

  private static boolean publishes(Setting setting) {
    return setting.shares().stream()
        .anyMatch(share -> !setting.plan().sites().get(share.site()).publish().isEmpty());
  }

  private EventSchedule source(Share share, int fromTopic, int toTopic) {
    int[] mine =
        IntStream.range(fromTopic, toTopic)
            .filter(topic -> catalog.home(topic) == share.site())
            .filter(topic -> Catalog.owner(topic, share.count()) == share.index())
            .toArray();
    return new EventSchedule(catalog, mine, random.split());
  }

  @Override
  void tick(long fromMicros, long nowMicros, @Nullable Phase phase) {
    for (Home home : homes) {
      if (phase != null) {
        double factor = rateFactor(phase, home.region());
        Consumer<Stamp> sink = event -> offer(home, event, nowMicros);
        home.ordinary().emit(fromMicros, nowMicros, factor, sink);
        home.steady().emit(fromMicros, nowMicros, 1, sink);
      }
      home.outlet().flush(nowMicros);
    }
    if (!ready.isDone() && homes.stream().allMatch(home -> home.outlet().connected())) {
      ready.complete(true);
    }
  }

  double rateFactor(Phase phase, String home) {
    return phase.rateFactor(home);
  }

  private void offer(Home home, Stamp event, long nowMicros) {
    tally.recordSendLag(home.region(), nowMicros - event.scheduledMicros());
    tally.add(Count.SCHEDULED, 1);
    home.outlet().offer(event);
  }

  void acknowledged(Stamp event, long seq, long nowMicros) {
    tally.add(Count.ACKNOWLEDGED, 1);
    tally.record(Time.ACK, nowMicros - event.scheduledMicros());
    long mark = ledger.get(event.topic());
    int digest = (int) mark == Audit.PARTIAL ? Audit.PARTIAL : (int) mark + event.digest(seq);
    ledger.put(event.topic(), Math.max(seq, mark >>> 32) << 32 | Integer.toUnsignedLong(digest));
  }

  /** Nobody will ever know whether the event was stored. */
  void unknown(Stamp event) {
    tally.add(Count.UNKNOWN, 1);
    long head = ledger.get(event.topic()) >>> 32;
    ledger.put(event.topic(), head << 32 | Integer.toUnsignedLong(Audit.PARTIAL));
  }

  @Override
  void report(CompletableFuture<Marks> answer) {
    if (!homes.stream().allMatch(home -> home.outlet().idle())) {
      after(20, () -> report(answer));
      return;
    }
    int[] topics = ledger.keySet().toIntArray();
    answer.complete(
        new Marks(
            topics,
            IntStream.of(topics).map(topic -> (int) (ledger.get(topic) >>> 32)).toArray(),
            IntStream.of(topics).map(topic -> (int) ledger.get(topic)).toArray()));
  }
}
