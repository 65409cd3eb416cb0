package lantern.lab.bench.load;

import java.security.SecureRandom;
import java.util.List;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Workload;

/** What all the processes of a run agree on. */
public record RunPlan(String run, Dialect dialect, Workload workload, List<Site> sites) {
  /** The kind of server under load. */
  public enum Dialect {
    LANTERN,
    NATS,
    NCHAN
  }

  /** A region, with the addresses that its viewers and its publishers use. */
  public record Site(String region, List<Address> view, List<Address> publish) {}

  /** A host is resolved by each process for itself. */
  public record Address(String host, int port) {
    @Override
    public String toString() {
      return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
  }

  /** A process is number {@code index} of the {@code count} that act for a site. */
  public record Share(int site, int index, int count) {}

  /** Names the run at random, so that it meets no topic of an earlier one. */
  public static RunPlan of(Dialect dialect, Workload workload, List<Site> sites) {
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
