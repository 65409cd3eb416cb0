package lantern.lab.bench.machines;

import static lantern.lab.bench.machines.HostSamples.BUSY;
import static lantern.lab.bench.machines.HostSamples.DISK;
import static lantern.lab.bench.machines.HostSamples.KERNEL;
import static lantern.lab.bench.machines.HostSamples.PROCESS;
import static lantern.lab.bench.machines.HostSamples.QUEUED;
import static lantern.lab.bench.machines.HostSamples.RECEIVED;
import static lantern.lab.bench.machines.HostSamples.SENT;
import static lantern.lab.bench.machines.HostSamples.STOLEN;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import lantern.lab.bench.report.ReplicaFigures;
import lantern.lab.bench.report.RunResult.Stretch;
import lantern.lab.bench.report.TextTable;

/**
 * For each phase: when the servers finished, what they did until then, and why the last was last.
 */
final class TimeSpent {
  /** What finishing means in a phase. */
  private enum Goal {
    BACK("99.9% back"),
    LEVEL("level"),
    PROMPT("worst 5 s");

    final String label;

    Goal(String label) {
      this.label = label;
    }

    double millis(ReplicaFigures figures) {
      return switch (this) {
        case BACK -> figures.backP999Ms();
        case LEVEL -> 1e3 * Objects.requireNonNullElse(figures.levelAfterS(), 0);
        case PROMPT -> figures.worstFiveSecondsP99Ms();
      };
    }
  }

  private record Finisher(HostSamples host, long viewers, double millis) {}

  /** Its servers are in the order in which they finished. */
  private record Race(Stretch phase, Goal goal, List<Finisher> servers) {
    Finisher at(double share) {
      return servers.get((int) Math.ceil(share * servers.size()) - 1);
    }

    int secondsUntilMost() {
      int most = (int) Math.ceil(at(0.9).millis / 1e3);
      return goal == Goal.PROMPT ? phase.seconds() : Math.min(phase.seconds(), most);
    }
  }

  private record Row(Race race, String who, List<Finisher> servers) {}

  private final GatheredRun run;
  private final List<Race> races = new ArrayList<>();

  TimeSpent(GatheredRun run, List<HostSamples> serving) {
    this.run = run;
    for (Stretch phase : run.result().phases()) {
      for (Goal goal : Goal.values()) {
        if (goal == Goal.LEVEL && phase.fault() == null) continue;
        var servers = finishers(phase, goal, serving);
        if (!servers.isEmpty()) races.add(new Race(phase, goal, servers));
      }
    }
  }

  private static List<Finisher> finishers(Stretch phase, Goal goal, List<HostSamples> serving) {
    var servers = new ArrayList<Finisher>();
    for (var replica : phase.replicas().entrySet()) {
      double millis = goal.millis(replica.getValue());
      for (HostSamples host : serving) {
        if (millis > 0 && MachinesReport.isLabelOf(replica.getKey(), host))
          servers.add(new Finisher(host, replica.getValue().viewers(), millis));
      }
    }
    servers.sort(Comparator.comparingDouble(Finisher::millis));
    return servers;
  }

  void print(PrintWriter out) {
    out.printf("%nWhen half of the servers had finished, 90%% of them, and the last.%n");
    new TextTable<>(races)
        .text("phase", it -> it.phase.name())
        .text("what", it -> it.goal.label)
        .number("servers", 0, it -> it.servers.size())
        .number("half", 0, it -> it.at(0.5).millis)
        .number("90%", 0, it -> it.at(0.9).millis)
        .number("last", 0, it -> it.at(1).millis)
        .print(out);

    out.printf("%nTheir cores until 90%% had finished: the median server's, and the last's.%n");
    var rows = new ArrayList<Row>();
    for (Race race : races) {
      rows.add(new Row(race, "median", race.servers));
      rows.add(new Row(race, race.at(1).host.name(), List.of(race.at(1))));
    }
    new TextTable<>(rows)
        .text("phase", it -> it.race.phase.name())
        .text("what", it -> it.race.goal.label)
        .text("server", Row::who)
        .number(
            "viewers",
            0,
            it -> MachinesReport.median(it.servers.stream().mapToDouble(Finisher::viewers)))
        .number("computing", 2, median(it -> it.cores(PROCESS) - it.cores(KERNEL)))
        .number("in the kernel", 2, median(it -> it.cores(KERNEL)))
        .number("waits: processor", 2, median(it -> it.cores(QUEUED)))
        .number("disk", 2, median(it -> it.cores(DISK)))
        .number("rest of host", 2, median(it -> it.cores(BUSY) - it.cores(PROCESS)))
        .number("stolen", 2, median(it -> it.cores(STOLEN)))
        .number("MB/s in", 0, median(it -> it.perSecond(RECEIVED) / 1e6))
        .number("out", 0, median(it -> it.perSecond(SENT) / 1e6))
        .print(out);
  }

  private ToDoubleFunction<Row> median(ToDoubleFunction<HostSamples> figure) {
    return row ->
        MachinesReport.median(
            row.servers.stream()
                .map(it -> run.during(row.race.phase, row.race.secondsUntilMost(), it.host))
                .mapToDouble(figure)
                .filter(Double::isFinite));
  }
}
