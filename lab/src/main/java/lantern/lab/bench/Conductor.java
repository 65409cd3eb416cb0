package lantern.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import lantern.lab.bench.LoadProcesses.From;
import lantern.lab.bench.load.RunPlan;
import lantern.lab.bench.load.RunPlan.Share;
import lantern.lab.bench.report.Audit;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.RunResult;
import lantern.lab.bench.report.RunResult.ClockOffset;
import lantern.lab.bench.report.RunResult.Stretch;
import lantern.lab.bench.report.RunTimeline;
import lantern.lab.bench.report.Summary;
import lantern.lab.bench.workload.Workload.Phase;
import org.jspecify.annotations.Nullable;

/** Conducts one run: shares out the clients, keeps the time, and judges what comes back. */
final class Conductor implements AutoCloseable {
  /** Every process must have heard of the start before it comes. */
  static final int LEAST_NOTICE_S = 2;

  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Other machines join once their replicas are ready, which a first start delays. */
  private static final Duration PATIENCE_TO_JOIN = Duration.ofMinutes(6);

  private static final long MICROS_A_SECOND = 1_000_000;

  /** A second is shown this long after it began, when its tallies have come. */
  private static final int PROGRESS_LAG_SECONDS = 2;

  private record Span(Phase phase, long fromSecond, long toSecond) {}

  private final RunPlan plan;
  private final int processes;
  private final ServerUsage server;
  private final PrintWriter out;
  private final SharedClock clock = new SharedClock();
  private final RunTimeline timeline = new RunTimeline();
  private final LoadProcesses workers;
  private final TreeMap<String, ClockOffset> clocks = new TreeMap<>();
  private final List<Span> spans = new ArrayList<>();
  private long serverBytesBeforeViewers;
  private long audited;
  private volatile long startSecond;
  private volatile boolean stopping;

  Conductor(
      RunPlan plan, InetSocketAddress bind, int processes, ServerUsage server, PrintWriter out)
      throws IOException {
    this.plan = plan;
    this.processes = processes;
    this.server = server;
    this.out = out;
    this.workers = new LoadProcesses(bind, processes, clock, timeline);
  }

  int port() {
    return workers.port();
  }

  /** 0 until it is fixed. */
  long startSecond() {
    return startSecond;
  }

  /** Returns once every viewer has subscribed. */
  void gather() throws IOException, InterruptedException {
    List<From<Note.Hello>> hellos = workers.collect(Note.Hello.class, PATIENCE_TO_JOIN);
    serverBytesBeforeViewers = server.read().memoryBytes();
    assign(hellos);
    long fromSecond = second();
    for (int ready = 0; ready < processes; ) {
      From<Note.Ready> next = workers.poll(Note.Ready.class, Duration.ofSeconds(2));
      if (next != null) {
        clocks.put(next.note().clock().machine(), next.note().clock());
        ready++;
        continue;
      }

      out.printf(
          "%,d viewers connected, %,d tries failed%n",
          timeline.count(Count.CONNECTED), timeline.count(Count.TURNED_AWAY));
      out.flush();
      if (second() - fromSecond > PATIENCE.toSeconds()) {
        throw new IOException("not all clients could connect; check the addresses, token and TLS");
      }
    }
  }

  private void assign(List<From<Note.Hello>> hellos) throws IOException {
    List<List<Share>> shares = hellos.stream().<List<Share>>map(_ -> new ArrayList<>()).toList();
    for (int site = 0; site < plan.sites().size(); site++) {
      String region = plan.sites().get(site).region();
      var acting = new ArrayList<List<Share>>();
      for (int i = 0; i < hellos.size(); i++) {
        List<String> regions = hellos.get(i).note().regions();
        if (regions.isEmpty() || regions.contains(region)) acting.add(shares.get(i));
      }
      if (acting.isEmpty()) throw new IOException("no process acts for " + region);
      for (int i = 0; i < acting.size(); i++) acting.get(i).add(new Share(site, i, acting.size()));
    }
    for (int i = 0; i < hellos.size(); i++) {
      if (shares.get(i).isEmpty())
        throw new IOException("no region " + hellos.get(i).note().regions());
      hellos.get(i).worker().send(new Note.Assign(plan, shares.get(i)));
    }
  }

  /** Runs the phases, from the given second if that leaves the notice, and judges the outcome. */
  RunResult run(long notBeforeEpochSecond, int noticeS) throws IOException, InterruptedException {
    startSecond = Math.max(notBeforeEpochSecond, second() + Math.max(LEAST_NOTICE_S, noticeS));
    workers.tell(new Note.Start(startSecond * MICROS_A_SECOND));
    out.println("Starting at " + startSecond + " s after 1970");
    out.flush();
    long endSecond = conduct();
    Measurements findings = audit();
    workers.tell(new Note.Bye());
    workers.collect(Note.Bye.class, PATIENCE);

    timeline.settleAll();
    var moments = LongStream.range(startSecond, endSecond).mapToObj(timeline::moment).toList();
    Measurements all = timeline.sum(0, Long.MAX_VALUE);
    var examples = new ArrayList<>(all.examples());
    examples.addAll(findings.examples());
    List<Stretch> phases =
        spans.stream()
            .map(
                s ->
                    timeline.stretch(
                        s.phase().name(), s.fromSecond(), s.toSecond(), s.phase().touches()))
            .toList();
    return new RunResult(
        startSecond,
        plan.workload().viewers().count(),
        phases,
        moments,
        timeline.stretch("total", startSecond, second() + 1, List.of()),
        audited,
        all.count(Count.VIOLATIONS) + findings.count(Count.VIOLATIONS),
        examples,
        List.copyOf(clocks.values()),
        serverBytesBeforeViewers,
        notBeforeEpochSecond == 0 ? 0 : startSecond - notBeforeEpochSecond);
  }

  /** Ends the phases at the next second. */
  void stop() {
    stopping = true;
  }

  private long conduct() throws IOException, InterruptedException {
    var summary = new Summary(out);
    long second = startSecond;
    reach(second);
    for (Phase phase : plan.workload().schedule()) {
      if (stopping) break;
      long fromSecond = second;
      shell(phase.begin());
      do {
        reach(++second);
        long shown = second - PROGRESS_LAG_SECONDS;
        String name =
            shown >= fromSecond || spans.isEmpty() ? phase.name() : spans.getLast().phase().name();
        if (shown >= startSecond)
          summary.progress(shown - startSecond, name, timeline.settle(shown));
      } while (second < fromSecond + phase.seconds() && !stopping);
      shell(phase.end());
      spans.add(new Span(phase, fromSecond, second));
      int limitMs = plan.workload().stopAboveMs();
      boolean ramping = spans.size() > 1 && limitMs > 0;
      if (ramping && timeline.sum(fromSecond, second).worstP99Ms() > limitMs) break;
    }
    return second;
  }

  private void reach(long second) throws IOException, InterruptedException {
    long waitMicros = second * MICROS_A_SECOND - clock.getAsLong();
    // No worker has anything to say now, unless it has died.
    workers.poll(Note.Held.class, Duration.ofMillis(waitMicros / 1000 + 1));
    timeline.add(second, server.read());
  }

  private void shell(@Nullable String command) throws IOException {
    if (command == null) return;
    new ProcessBuilder("sh", "-c", command)
        .inheritIO()
        .start()
        .onExit()
        .thenAccept(
            process -> {
              if (process.exitValue() != 0) out.println("THE FAULT FAILED: " + command);
            });
  }

  /** Asks what the viewers have until it is everything, or their time is up. */
  private Measurements audit() throws IOException, InterruptedException {
    var catalog = plan.catalog();
    var audit = new Audit(catalog.size(), catalog::name);
    workers.tell(new Note.Stop());
    for (var answer : workers.collect(Note.Acknowledged.class, PATIENCE)) {
      audit.acknowledged(answer.note().marks());
    }
    long lastSecond = second() + plan.workload().settleS();
    while (true) {
      Thread.sleep(Duration.ofSeconds(1));
      workers.tell(new Note.Count());
      var findings = new Measurements();
      var lacked = new HashMap<Integer, Integer>();
      audited = 0;
      for (var answer : workers.collect(Note.Held.class, PATIENCE)) {
        for (Marks held : answer.note().marks()) {
          audit.judge(held, findings);
          lacked.putAll(audit.lackedHeads(held));
          audited += held.topics().length;
        }
      }
      if (findings.count(Count.VIOLATIONS) == 0) return findings;
      if (second() >= lastSecond) {
        workers.tell(new Note.Explain(lacked));
        for (var answer : workers.collect(Note.Explained.class, PATIENCE)) {
          answer.note().viewers().forEach(viewer -> out.println("behind: " + viewer));
        }
        return findings;
      }
      out.printf("%,d subscriptions are behind or wrong%n", findings.count(Count.VIOLATIONS));
      out.flush();
    }
  }

  private long second() {
    return clock.getAsLong() / MICROS_A_SECOND;
  }

  @Override
  public void close() throws IOException {
    workers.close();
  }
}
