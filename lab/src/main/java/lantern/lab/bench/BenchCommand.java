package lantern.lab.bench;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import lantern.base.config.Notation;
import lantern.lab.bench.light.LightGateways;
import lantern.lab.bench.load.RunPlan;
import lantern.lab.bench.machines.ReportCommand;
import lantern.lab.bench.report.Plot;
import lantern.lab.bench.report.RunResult;
import lantern.lab.bench.report.Summary;
import lantern.lab.bench.workload.Workload;
import lantern.lab.bench.workload.WorkloadFile;
import lantern.node.cli.Main;
import lantern.node.cli.Subcommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ./lantern bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = ReportCommand.class,
    description = "Puts a running cluster under load, times it, and checks every delivery.",
    footer = {
      "",
      "  ./lantern bench bench/workloads/first.yaml --config .lantern/dev/lisbon.yaml",
      "",
      "Exits with 1 if a promise was broken. docs/workloads.md describes the workload file."
    })
public final class BenchCommand implements Subcommand, Callable<Integer> {
  /** Leaves room under a limit of 20,000 files. */
  private static final int VIEWERS_A_PROCESS = 15_000;

  private static final int EVENTS_A_PROCESS = 50_000;
  private static final List<String> WORKER_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          // Most of a delivery's cost is waiting for memory. G1 can use huge pages and short
          // pointers, which ZGC cannot. Only Linux knows of huge pages.
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=5",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+UseTransparentHugePages",
          // The heap grows only when it is full, since new memory is slow on a virtual machine.
          "-XX:GCTimeRatio=1",
          "-XX:ActiveProcessorCount=4",
          "-XX:+PerfDisableSharedMem",
          "-XX:+ExitOnOutOfMemoryError",
          // The compiler runs during the first storm, and inlining less ends that sooner.
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000",
          "-Xms512m",
          // Or one viewer would resume with the TLS ticket of another.
          "-Dio.netty.handler.ssl.openssl.sessionCacheClient=false",
          "-Xmx2g",
          "-Dio.netty.leakDetection.level=disabled");

  @Spec private @Nullable CommandSpec spec;

  @Parameters(arity = "0..1", paramLabel = "WORKLOAD", description = "Default: a small, short one.")
  private @Nullable Path workloadFile;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Such as publish.rate=5000.")
  private List<String> changes = new ArrayList<>();

  @Mixin private Target target = new Target();

  @Option(
      names = "--light-gateways",
      paramLabel = "N",
      description = "Add so many gateways in this process, each with 15,000 socketless viewers.")
  private int lightGateways;

  @Option(names = "--out", paramLabel = "FILE", description = "Save the result as JSON.")
  private @Nullable Path out;

  @Option(names = "--pid", description = "Report this local server process's CPU and memory.")
  private List<Long> pids = new ArrayList<>();

  @Option(names = "--processes", paramLabel = "N", description = "Here. Default: by the workload.")
  private @Nullable Integer processes;

  @Option(names = "--region", description = "This machine acts for these regions. Default: all.")
  private List<String> regions = new ArrayList<>();

  @Option(names = "--name", description = "This machine's, in the report. Default: its address.")
  private @Nullable String name;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AsAddress.class,
      description = "Lead other machines from here. It has no auth: use a private network.")
  private @Nullable InetSocketAddress listen;

  @Option(names = "--others", paramLabel = "N", description = "Processes that will --join.")
  private int others;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      converter = AsAddress.class,
      description = "Work for the leader there, which sends the workload.")
  private @Nullable InetSocketAddress join;

  @Option(names = "--start-at", paramLabel = "SECONDS", description = "Not before this Unix time.")
  private long startAt;

  @Option(
      names = "--notice",
      paramLabel = "SECONDS",
      description = "Fix and tell the start at least this long before it. Default: 2.")
  private int noticeS = Conductor.LEAST_NOTICE_S;

  @Option(
      names = "--announce",
      paramLabel = "HOST:PORT",
      converter = AsAddress.class,
      description = "Answer HTTP requests here with the phases' start, as a Unix time.")
  private @Nullable InetSocketAddress announce;

  @Option(names = "--worker-for", hidden = true, converter = AsAddress.class)
  private @Nullable InetSocketAddress workerFor;

  static final class AsAddress implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      return Notation.address(text);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var credentials = target.credentials();
    if (workerFor != null) {
      LoadProcess.work(workerFor, name, regions, credentials);
      return 0;
    }
    if (join == null) return lead();
    int worst = 0;
    for (Process worker : fork(Objects.requireNonNullElse(processes, 1), join)) {
      worst = Math.max(worst, worker.waitFor());
    }
    return worst;
  }

  private int lead() throws IOException, InterruptedException {
    String yaml = workloadFile == null ? "" : Files.readString(workloadFile);
    Workload workload = WorkloadFile.parse(yaml, changes);
    int viewers = workload.viewers().count() + workload.slow().viewers();
    int enough =
        Math.max(
            Math.ceilDiv(viewers, VIEWERS_A_PROCESS),
            1 + (int) workload.publish().rate() / EVENTS_A_PROCESS);
    int local = Objects.requireNonNullElse(processes, others > 0 ? 0 : enough);
    var plan = RunPlan.of(target.dialect(), workload, target.sites());
    var bind =
        listen == null
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)
            : resolved(listen);
    PrintWriter terminal = Objects.requireNonNull(spec).commandLine().getOut();
    try (var leader = new Conductor(plan, bind, local + others, new ServerUsage(pids), terminal);
        var _ =
            announce == null ? null : new StartAnnouncer(resolved(announce), leader::startSecond)) {
      // The workers end by themselves when the leader's connections close.
      fork(local, new InetSocketAddress(bind.getAddress(), leader.port()));
      leader.gather();
      LightGateways light = lightGateways > 0 ? startLightGateways(yaml, plan) : null;
      RunResult result = leader.run(startAt, noticeS);
      if (out != null) new JsonMapper().writeValue(out.toFile(), result);
      new Summary(terminal).print(result);
      long violations = result.violations() + (light == null ? 0 : light.report(terminal));
      return violations == 0 ? 0 : 1;
    }
  }

  private static InetSocketAddress resolved(InetSocketAddress address) {
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }

  /** Also fixes the start, so that they and the publishers go through the phases together. */
  private LightGateways startLightGateways(String yaml, RunPlan plan) throws IOException {
    changes.add("viewers.count=" + lightGateways * VIEWERS_A_PROCESS);
    Workload workload = WorkloadFile.parse(yaml, changes);
    var clock = new SharedClock();
    var catalog = new RunPlan(plan.run(), plan.dialect(), workload, plan.sites()).catalog();
    var light = new LightGateways(lightGateways, target.config(), workload, catalog, clock);
    startAt = Math.max(startAt, clock.getAsLong() / 1_000_000 + noticeS + 1);
    light.start(startAt * 1_000_000);
    return light;
  }

  @Command(name = "plot", description = "Draws a saved result's latency over time.")
  void plot(
      @Parameters(paramLabel = "RESULT", description = "A file from --out.") Path result,
      @Parameters(paramLabel = "SVG", description = "The picture to write.") Path picture)
      throws IOException {
    Files.writeString(
        picture, Plot.of(new JsonMapper().readValue(result.toFile(), RunResult.class)));
  }

  private List<Process> fork(int count, InetSocketAddress leader) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(WORKER_JVM_OPTIONS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(Objects.requireNonNull(spec).commandLine().getParseResult().originalArgs());
    command.addAll(List.of("--worker-for", Notation.hostAndPort(leader)));
    var workers = new ArrayList<Process>();
    for (int i = 0; i < count; i++) workers.add(new ProcessBuilder(command).inheritIO().start());
    return workers;
  }
}
