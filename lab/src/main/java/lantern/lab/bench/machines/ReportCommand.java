package lantern.lab.bench.machines;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ./lantern bench report}. */
@Command(
    name = "report",
    description =
        "Reports on a saved result, or on every run that bench/machines left in a folder.",
    footer = "Exits with 1 if a run broke a promise or has no result.")
public final class ReportCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "PATH", description = "A folder, or a file from --out.")
  private @Nullable Path path;

  @Option(names = "--replicas", description = "Add a row for each replica in each phase.")
  private boolean eachReplica;

  @Option(names = "--load-hosts", description = "Add a row for each load host in each phase.")
  private boolean eachLoadHost;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
    var unfinished = new ArrayList<String>();
    List<GatheredRun> runs = GatheredRun.under(Objects.requireNonNull(path), unfinished);
    if (runs.isEmpty() && unfinished.isEmpty()) throw new IOException("no run under " + path);
    for (GatheredRun run : runs) new MachinesReport(run, out).print(eachReplica, eachLoadHost);
    for (String run : unfinished) {
      out.println(run + " HAS NO RESULT: see notes.txt and bench.log on its first load host");
    }
    out.flush();
    boolean kept = runs.stream().allMatch(run -> run.result().violations() == 0);
    return kept && unfinished.isEmpty() ? 0 : 1;
  }
}
