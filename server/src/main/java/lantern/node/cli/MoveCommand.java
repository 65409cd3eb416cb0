package lantern.node.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.node.admin.AdminClient;
import lantern.node.admin.MovePlan;
import lantern.node.replica.Controls.Change;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    description = {
      "Move a home to other machines, and keep every topic and cursor.",
      "First list the new replicas in the home's region, and start them. This makes each a voter,"
          + " and then ends every other vote. It is safe to interrupt, and to run again.",
      Credentials.ADMIN_HELP
    })
final class MoveCommand implements Callable<Integer> {
  private static final Duration ROUND_GAP = Duration.ofMillis(500);

  /** Time for a file that has just changed to be read, and for the new links to come up. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  @Mixin private ChangeOptions options = new ChangeOptions();

  @Parameters(paramLabel = "HOME", description = "The region whose votes move.")
  private String home = "";

  @Option(
      names = "--to",
      paramLabel = "ID",
      split = ",",
      required = true,
      description = "The replicas that are to be its only voters.")
  private List<ReplicaId> to = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    Config config = options.config();
    Region region = config.region(home);
    for (var id : to) {
      if (!config.replica(id).region().equals(region)) {
        throw new ConfigException(
            "%s is not of %s; list the new machines in that region, wherever they are"
                .formatted(id, region));
      }
      if (Collections.frequency(to, id) > 1)
        throw new ConfigException("--to names " + id + " twice");
    }
    var plan = plan(config, region);
    if (!plan.obstacles().isEmpty()) {
      plan.obstacles().forEach(why -> System.err.println("refused: " + Terminal.oneLine(why)));
      System.err.println("lantern: no vote was moved. See `lantern status`.");
      return 1;
    }
    if (config.residency().hasList(region)) {
      System.out.printf(
          "The events of %s are kept only in %s. Lantern takes your word that %s stand where they may be kept.%n",
          region, config.topology().regionsKeeping(region), to);
    }
    for (var step : plan.steps()) {
      String done =
          step instanceof Change.Add(var id)
              ? id + " votes."
              : ((Change.Remove) step).id() + " no longer votes.";
      if (options.carryOut(config, region, step, Terminal.oneLine(done)) != 0) return 1;
    }
    System.out.printf(
        "%s is on %s. Move its clients there, stop its other replicas, and take them out of the config.%n",
        region, to);
    return 0;
  }

  private MovePlan plan(Config config, Region region) throws InterruptedException {
    long endNanos = System.nanoTime() + Math.min(PATIENCE.toNanos(), options.timeout().toNanos());
    try (var client = new AdminClient(config)) {
      while (true) {
        var plan = MovePlan.of(client.view(Credentials.forAdmin(config)), config.id(), region, to);
        if (plan.obstacles().isEmpty() || System.nanoTime() - endNanos > 0) return plan;
        Thread.sleep(ROUND_GAP);
      }
    }
  }
}
