package lantern.lab.bench.load;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Workload.Phase;

/**
 * Publishes a project's flood over connections of its own, and keeps it out of the other figures.
 */
final class FloodCrew extends PublisherCrew {
  FloodCrew(Setting setting, SplittableRandom random) {
    this(setting, random, setting.plan().catalog());
  }

  private FloodCrew(Setting setting, SplittableRandom random, Catalog topics) {
    super(setting, random, topics.size(), topics.endOfFlood(), topics.endOfFlood());
  }

  static boolean isNeeded(Setting setting) {
    Catalog topics = setting.plan().catalog();
    return setting.plan().workload().flood().rate() > 0
        && setting.shares().stream().anyMatch(share -> share.site() == topics.home(topics.size()));
  }

  @Override
  double rateFactor(Phase phase, String home) {
    return phase.flood() ? 1 : 0;
  }

  @Override
  Measurements toReport(Measurements second) {
    var flood = new Measurements();
    flood.add(Count.FLOOD_STORED, second.count(Count.ACKNOWLEDGED));
    flood.add(Count.FLOOD_REFUSED, second.count(Count.REFUSED));
    return flood;
  }

  @Override
  public Map<Long, Measurements> belated() {
    return Map.of();
  }

  /** Nobody watches the flood, so there is nothing to audit. */
  @Override
  void report(CompletableFuture<Marks> answer) {
    answer.complete(new Marks(new int[0], new int[0], new int[0]));
  }
}
