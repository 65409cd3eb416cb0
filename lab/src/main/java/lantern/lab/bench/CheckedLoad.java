package lantern.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import lantern.lab.bench.load.ClientCredentials;
import lantern.lab.bench.load.RunPlan;
import lantern.lab.bench.load.RunPlan.Site;
import lantern.lab.bench.report.RunResult;
import lantern.lab.bench.workload.WorkloadFile;

/**
 * A benchmark inside the caller's process, for tests that do things to a cluster under load.
 *
 * <pre>{@code
 * try (var load = CheckedLoad.start(sites, ClientCredentials.NONE, "publish: {rate: 200}", out)) {
 *   cluster.kill("lisbon-1");
 *   assertEquals(List.of(), load.stop().examples());
 * }
 * }</pre>
 */
public final class CheckedLoad implements AutoCloseable {
  private static final String ENDLESS = "phases=[{name: load, seconds: 1000000}]";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Conductor leader;
  private final Future<RunResult> result;

  private CheckedLoad(RunPlan plan, ClientCredentials credentials, PrintWriter progress)
      throws IOException, InterruptedException {
    var loopback = InetAddress.getLoopbackAddress();
    var nobody = new ServerUsage(List.of());
    leader = new Conductor(plan, new InetSocketAddress(loopback, 0), 1, nobody, progress);
    threads.submit(
        () -> {
          LoadProcess.work(
              new InetSocketAddress(loopback, leader.port()), null, List.of(), credentials);
          return true;
        });
    try {
      leader.gather();
    } catch (IOException e) {
      leader.close();
      threads.shutdown();
      throw e;
    }
    result = threads.submit(() -> leader.run(0, Conductor.LEAST_NOTICE_S));
  }

  /** Returns once all viewers have subscribed; publishing starts within 2 s. Ignores phases. */
  public static CheckedLoad start(
      List<Site> sites, ClientCredentials credentials, String workloadYaml, PrintWriter progress)
      throws IOException, InterruptedException {
    var workload = WorkloadFile.parse(workloadYaml, List.of(ENDLESS));
    return new CheckedLoad(
        RunPlan.of(RunPlan.Dialect.LANTERN, workload, sites), credentials, progress);
  }

  /** Stops publishing, waits for the viewers to catch up, and judges all that happened. */
  public RunResult stop() throws InterruptedException, ExecutionException {
    leader.stop();
    return result.get();
  }

  @Override
  public void close() throws IOException {
    result.cancel(true);
    leader.close();
    threads.close();
  }
}
