package lantern.lab.bench.machines;

import static lantern.lab.bench.machines.HostSamples.BUSY;
import static lantern.lab.bench.machines.HostSamples.PROCESS;
import static lantern.lab.bench.machines.HostSamples.RESENT;
import static lantern.lab.bench.machines.HostSamples.STOLEN;
import static lantern.lab.bench.machines.HostSamples.THREAD;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import lantern.lab.bench.report.LoadHostFigures;
import lantern.lab.bench.report.PhaseTable;
import lantern.lab.bench.report.ReplicaFigures;
import lantern.lab.bench.report.RunResult.Stretch;
import lantern.lab.bench.report.Summary;
import lantern.lab.bench.report.TextTable;

/** A run's figures beside what its hosts used. */
final class MachinesReport {
  private static final double LEAST_THREAD_CORES = 0.005;
  private static final double ODD = 1.5;

  private record Row(String label, ReplicaFigures clients, HostSamples host) {}

  private record LoadRow(Stretch phase, String name, LoadHostFigures figures) {
    /** Its name without its number, which leaves its region and role. */
    String kind() {
      return name.replaceFirst("[0-9]+$", "");
    }
  }

  private final GatheredRun run;
  private final PrintWriter out;
  private final List<Stretch> phases;

  /** Those that had viewers, since a small home that only feeds them has other work. */
  private final List<HostSamples> serving;

  private final List<HostSamples> generators;

  MachinesReport(GatheredRun run, PrintWriter out) {
    this.run = run;
    this.out = out;
    phases = run.result().phases();
    List<HostSamples> servers = run.hosts().stream().filter(HostSamples::ranLantern).toList();
    List<HostSamples> viewed = servers.stream().filter(this::hadViewers).toList();
    serving = viewed.isEmpty() ? servers : viewed;
    generators = run.hosts().stream().filter(host -> !host.ranLantern()).toList();
  }

  void print(boolean eachReplica, boolean eachLoadHost) {
    out.printf("== %s%n%nTimes in ms. p99 is that of the worst pair of regions.%n", run.name());
    PhaseTable.of(run.result()).print(out);
    if (!run.hosts().isEmpty()) {
      hosts();
      threads();
      new TimeSpent(run, serving).print(out);
    }
    latestLoadHosts();
    if (eachLoadHost) phases.forEach(this::everyLoadHost);
    if (eachReplica) phases.forEach(this::replicas);
    out.println();
    notes();
    new Summary(out).verdict(run.result());
    out.println();
  }

  private void hosts() {
    out.printf(
        "%nCores of the %d servers with viewers, and of the %d load hosts, as median and most.%n",
        serving.size(), generators.size());
    var table = new TextTable<>(phases).text("phase", Stretch::name);
    pair(table, "Lantern", 2, serving, host -> host.whileRunning().cores(PROCESS));
    pair(table, "its host", 2, serving, host -> host.cores(BUSY));
    pair(table, "stolen", 2, serving, host -> host.cores(STOLEN));
    pair(table, "MiB", 0, serving, host -> host.whileRunning().mostMemoryMib());
    pair(table, "load host", 2, generators, host -> host.cores(BUSY));
    pair(table, "stolen", 2, generators, host -> host.cores(STOLEN));
    pair(table, "any host: TCP resent/s", 0, run.hosts(), host -> host.perSecond(RESENT));
    table.print(out);
  }

  private void pair(
      TextTable<Stretch> table,
      String heading,
      int decimals,
      List<HostSamples> hosts,
      ToDoubleFunction<HostSamples> figure) {
    table.number(heading, decimals, phase -> median(each(phase, hosts, figure)));
    table.number("most", decimals, phase -> each(phase, hosts, figure).max().orElse(Double.NaN));
  }

  private void threads() {
    out.printf("%nCores by thread, as the mean of those servers.%n");
    Comparator<String> byUse = Comparator.comparingDouble(this::mostCores);
    List<String> threads =
        serving.stream()
            .flatMap(HostSamples::threads)
            .distinct()
            .filter(thread -> mostCores(thread) >= LEAST_THREAD_CORES)
            .sorted(byUse.reversed())
            .toList();
    var table = new TextTable<>(threads).text("thread", key -> key.substring(THREAD.length()));
    for (Stretch phase : phases) table.number(phase.name(), 2, thread -> cores(phase, thread));
    table.print(out);
  }

  private double mostCores(String thread) {
    return phases.stream()
        .mapToDouble(phase -> cores(phase, thread))
        .filter(Double::isFinite)
        .max()
        .orElse(0);
  }

  private double cores(Stretch phase, String thread) {
    return each(phase, serving, host -> host.whileRunning().cores(thread))
        .average()
        .orElse(Double.NaN);
  }

  private void latestLoadHosts() {
    if (run.result().total().loadHosts().size() < 2) return;
    out.printf("%nThe load host whose timers ran latest. The totals include it.%n");
    Comparator<LoadRow> byLateness = Comparator.comparingDouble(it -> it.figures().late().p99Ms());
    loadHosts(phases.stream().flatMap(phase -> loadRows(phase).max(byLateness).stream()));
    oddLoadHosts();
  }

  /**
   * A region's load hosts watch the same replicas, so their figures should agree. One whose own
   * network stalls is late by itself, though its timers are not.
   */
  private void oddLoadHosts() {
    var rows = phases.stream().flatMap(this::oddRows).toList();
    if (rows.isEmpty()) return;
    out.printf("%nLoad hosts whose p99 was over %s times their region's median.%n", ODD);
    new TextTable<>(rows)
        .text("phase", row -> row.phase().name())
        .text("load host", LoadRow::name)
        .number("p99", 0, row -> row.figures().deliveryP99Ms())
        .number("the median host's", 0, MachinesReport::usualP99Ms)
        .number("stolen", 2, row -> samples(row).cores(STOLEN))
        .print(out);
  }

  private Stream<LoadRow> oddRows(Stretch phase) {
    return loadRows(phase).filter(row -> row.figures().deliveryP99Ms() > ODD * usualP99Ms(row));
  }

  private static double usualP99Ms(LoadRow row) {
    return median(
        loadRows(row.phase())
            .filter(other -> other.figures().delivered() > 0 && other.kind().equals(row.kind()))
            .mapToDouble(other -> other.figures().deliveryP99Ms()));
  }

  private void everyLoadHost(Stretch phase) {
    out.printf("%nEach load host in %s.%n", phase.name());
    loadHosts(loadRows(phase));
  }

  private static Stream<LoadRow> loadRows(Stretch phase) {
    return phase.loadHosts().entrySet().stream()
        .map(host -> new LoadRow(phase, host.getKey(), host.getValue()));
  }

  private void loadHosts(Stream<LoadRow> rows) {
    var table =
        new TextTable<>(rows.toList())
            .text("phase", row -> row.phase().name())
            .text("load host", LoadRow::name);
    LoadHostFigures.columns(table, LoadRow::figures)
        .number("its host", 2, row -> samples(row).cores(BUSY))
        .number("stolen", 2, row -> samples(row).cores(STOLEN))
        .number("TCP resent/s", 0, row -> samples(row).perSecond(RESENT))
        .print(out);
  }

  private HostSamples samples(LoadRow row) {
    return samples(row.phase(), host -> host.name().equals(row.name()));
  }

  /** None, if there is no such host. */
  private HostSamples samples(Stretch phase, Predicate<HostSamples> which) {
    return run.during(
        phase, run.hosts().stream().filter(which).findAny().orElse(new HostSamples("", List.of())));
  }

  private void replicas(Stretch phase) {
    out.printf("%nEach replica in %s.%n", phase.name());
    new TextTable<>(phase.replicas().entrySet().stream().map(it -> row(phase, it)).toList())
        .text("replica", Row::label)
        .number("viewers", 0, row -> row.clients().viewers())
        .number("p50", 0, row -> ifAny(row.clients().deliveryP50Ms()))
        .number("p99", 0, row -> ifAny(row.clients().deliveryP99Ms()))
        .number("worst 5 s", 0, row -> ifAny(row.clients().worstFiveSecondsP99Ms()))
        .number("ack p99", 0, row -> ifAny(row.clients().ackP99Ms()))
        .number("99.9% back", 0, row -> ifAny(row.clients().backP999Ms()))
        .number("refused", 0, row -> row.clients().refused())
        .number("dropped", 0, row -> row.clients().dropped())
        .number("turned away", 0, row -> row.clients().turnedAway())
        .number("cores", 2, row -> row.host().whileRunning().cores(PROCESS))
        .number("stolen", 2, row -> row.host().cores(STOLEN))
        .print(out);
  }

  /** A time is 0 if there was nothing to time. */
  private static double ifAny(double millis) {
    return millis > 0 ? millis : Double.NaN;
  }

  private Row row(Stretch phase, Map.Entry<String, ReplicaFigures> replica) {
    HostSamples host = samples(phase, it -> isLabelOf(replica.getKey(), it));
    return new Row(replica.getKey(), replica.getValue(), host);
  }

  /** Each host says which of how many it was, so the report can tell that some are missing. */
  private void notes() {
    List<String> heads = run.notes().stream().filter(note -> note.startsWith("host ")).toList();
    heads.stream()
        .map(head -> head.substring(head.indexOf(" of ") + " of ".length()))
        .distinct()
        .forEach(rest -> out.printf("Found %d hosts of %s%n", heads.size(), rest));
    run.notes().stream().filter(note -> note.startsWith("WRONG")).sorted().forEach(out::println);
  }

  private boolean hadViewers(HostSamples host) {
    return run.result().total().replicas().entrySet().stream()
        .anyMatch(it -> it.getValue().viewers() > 0 && isLabelOf(it.getKey(), host));
  }

  static boolean isLabelOf(String label, HostSamples host) {
    return label.endsWith("/" + host.name());
  }

  private DoubleStream each(
      Stretch phase, List<HostSamples> hosts, ToDoubleFunction<HostSamples> figure) {
    return hosts.stream()
        .map(host -> run.during(phase, host))
        .mapToDouble(figure)
        .filter(Double::isFinite);
  }

  static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? Double.NaN : sorted[sorted.length / 2];
  }
}
