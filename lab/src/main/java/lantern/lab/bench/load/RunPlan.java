package lantern.lab.bench.load;

import io.netty.util.NetUtil;
import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import lantern.base.config.ConfigException;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/** What all the processes of a run agree on. */
public record RunPlan(String run, Dialect dialect, Workload workload, List<Site> sites) {
  /** The kind of server under load. */
  public enum Dialect {
    LANTERN,
    NATS,
    JETSTREAM,
    NCHAN
  }

  /** A region, with the addresses that its viewers and its publishers use. */
  public record Site(String region, List<Backend> view, List<Backend> publish) {}

  /**
   * A replica or a gateway. Each process resolves the host for itself.
   *
   * @param label as {@code REGION/NAME}, for the report
   * @param readyz null if its readiness cannot be asked
   */
  public record Backend(String label, String host, int port, @Nullable URI readyz) {
    public static Backend unchecked(String region, String host, int port) {
      return new Backend(region + "/" + host + ":" + port, host, port, null);
    }

    /** Only an address counts, since a name may stand for any machine. */
    boolean isLoopback() {
      return host.startsWith("127.") && NetUtil.isValidIpV4Address(host);
    }

    @Override
    public String toString() {
      return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
  }

  /** A process is number {@code index} of the {@code count} that act for a site. */
  public record Share(int site, int index, int count) {}

  /** Names the run at random, so that it meets no topic of an earlier one. */
  public static RunPlan of(Dialect dialect, Workload workload, List<Site> sites) {
    var regions = sites.stream().map(Site::region).toList();
    for (String named : workload.regionsNamed().toList()) {
      if (!regions.contains(named)) {
        throw new ConfigException(
            "the workload names " + named + ", but the regions are " + regions);
      }
    }
    String run = "bench-" + Integer.toString(new SecureRandom().nextInt(1 << 26, 1 << 30), 36);
    return new RunPlan(run, dialect, workload, sites);
  }

  public Catalog catalog() {
    return new Catalog(workload, sites.stream().map(Site::region).toList(), run);
  }

  /** Viewers are numbered site by site, and sites that take none are skipped. */
  int firstViewer(int site) {
    long all = viewerWeightBefore(sites.size());
    return all == 0 ? 0 : (int) (workload.viewers().count() * viewerWeightBefore(site) / all);
  }

  private long viewerWeightBefore(int end) {
    long weight = 0;
    for (int i = 0; i < end; i++) weight += sites.get(i).view().isEmpty() ? 0 : workload.weight(i);
    return weight;
  }
}
