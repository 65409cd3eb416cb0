package lantern.lab.bench.load;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lantern.lab.bench.load.RunPlan.Share;
import lantern.lab.bench.load.RunPlan.Site;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.workload.Workload.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Viewers, and what the phases do to them. The restless audience has all those who ever leave in a
 * storm or stall; the other has those who stay.
 */
final class Audience extends Crew {
  private static final long TICK_MICROS = 5000;
  private static final int OPENING_CALMLY = 200;
  private static final int OPENING_IN_A_STORM = 4000;

  /** {@code pairs[site][home]} names the pair of regions. */
  final String[][] pairs;

  /** Frames are copied here to be read. */
  final byte[] scratch = new byte[ViewerSession.FRAME_MAX_BYTES];

  final boolean restless;

  private final List<CheckingViewer> viewers = new ArrayList<>();
  private final ArrayDeque<CheckingViewer> toConnect = new ArrayDeque<>();
  private int opening;
  private int sweptUpTo;
  private double sweepsDue;
  private double awayShare;
  private boolean stalled;
  private double reconnectsDue;
  private double switchesDue;

  Audience(Setting setting, boolean restless, SplittableRandom random) {
    super(setting, TICK_MICROS, setting.plan().workload().viewers().poll(), random);
    this.restless = restless;
    List<Site> sites = setting.plan().sites();
    pairs =
        sites.stream()
            .map(to -> sites.stream().map(home -> home.region() + ">" + to.region()))
            .map(names -> names.toArray(String[]::new))
            .toArray(String[][]::new);
    double mostAway = workload.phases().stream().mapToDouble(Phase::away).max().orElse(0);
    int slowSite =
        IntStream.range(0, sites.size())
            .filter(i -> !sites.get(i).view().isEmpty())
            .min()
            .orElse(-1);
    for (Share share : setting.shares()) {
      int end = setting.plan().firstViewer(share.site() + 1);
      int first = setting.plan().firstViewer(share.site()) + share.index();
      for (int id = first; id < end; id += share.count()) {
        if ((lot(id) < mostAway) != restless) continue;
        var own = new SplittableRandom(HashCommon.murmurHash3(workload.seed() << 32 | id));
        boolean sse = own.nextDouble() < workload.viewers().sseShare();
        var habit = sse ? CheckingViewer.Habit.EVENT_STREAM : CheckingViewer.Habit.WEBSOCKET;
        viewers.add(new CheckingViewer(this, id, share.site(), habit, catalog.topicsOf(id, own)));
      }
      if (!restless || share.site() != slowSite) continue;
      for (int id = share.index(); id < workload.slow().viewers(); id += share.count()) {
        int[] topics = {catalog.slowTopic(id)};
        viewers.add(new CheckingViewer(this, id, share.site(), CheckingViewer.Habit.SLOW, topics));
      }
    }
    toConnect.addAll(viewers);
  }

  /** A viewer leaves in a phase whose {@code away} is above its lot. */
  private static double lot(int viewer) {
    return (HashCommon.murmurHash3(viewer + 1L) >>> 11) * 0x1p-53;
  }

  @Override
  void tick(long fromMicros, long nowMicros, @Nullable Phase phase) {
    changeAway(phase == null ? 0 : phase.away(), nowMicros);
    if (stalled != (phase != null && phase.stall())) {
      stalled = !stalled;
      viewers.forEach(viewer -> viewer.stall(stalled));
    }
    if (phase != null && !viewers.isEmpty()) churn((nowMicros - fromMicros) / 1e6);
    int limit = ready.isDone() ? OPENING_IN_A_STORM : OPENING_CALMLY;
    while (opening < limit && !toConnect.isEmpty()) {
      if (toConnect.remove().connect()) opening++;
    }
    // Each viewer is looked at once a second.
    sweepsDue += viewers.size() * (nowMicros - fromMicros) / 1e6;
    for (; sweepsDue >= 1; sweepsDue--) {
      sweptUpTo = (sweptUpTo + 1) % viewers.size();
      viewers.get(sweptUpTo).sweep(nowMicros);
    }
    if (!ready.isDone()
        && toConnect.isEmpty()
        && viewers.stream().allMatch(CheckingViewer::subscribed)) {
      ready.complete(true);
    }
  }

  private void changeAway(double share, long nowMicros) {
    if (share == awayShare) return;
    awayShare = share;
    for (CheckingViewer viewer : viewers) viewer.beAway(lot(viewer.id) < share, nowMicros);
  }

  private void churn(double seconds) {
    double mine = seconds * viewers.size() / Math.max(1, workload.viewers().count());
    reconnectsDue += mine * workload.viewers().reconnectsPerS();
    switchesDue += mine * workload.viewers().switchesPerS();
    for (; reconnectsDue >= 1; reconnectsDue--) anyViewer().move();
    for (; switchesDue >= 1; switchesDue--) anyViewer().switchTo(catalog.drawWatched(random));
  }

  private CheckingViewer anyViewer() {
    return viewers.get(random.nextInt(viewers.size()));
  }

  void enqueue(CheckingViewer viewer) {
    toConnect.add(viewer);
  }

  /** A connection has finished its handshakes, or failed in them. */
  void opened() {
    opening--;
  }

  @Override
  void report(CompletableFuture<Marks> answer) {
    viewers.forEach(CheckingViewer::recordCatchUp);
    List<CheckedTopic> held = viewers.stream().flatMap(CheckingViewer::held).toList();
    answer.complete(
        new Marks(
            held.stream().mapToInt(subscription -> subscription.topic).toArray(),
            held.stream().mapToInt(subscription -> subscription.seq).toArray(),
            held.stream().mapToInt(subscription -> subscription.digest).toArray()));
  }
}
