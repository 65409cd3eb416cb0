package lantern.node.cli;

import java.time.Duration;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.admin.Rollout;
import lantern.node.replica.Controls.Change;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that form a region or change its voters have in common. */
final class ChangeOptions {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--timeout", paramLabel = "TIME", description = "When to give up. Default: 2m.")
  private Duration timeout = Duration.ofMinutes(2);

  Config config() {
    return configOption.load();
  }

  Duration timeout() {
    return timeout;
  }

  /** Gives the exit code. */
  int carryOut(Config config, Region region, Change change, String success)
      throws InterruptedException {
    Rollout.Result result;
    try (var client = new AdminClient(config)) {
      result = Rollout.run(client, () -> Credentials.forAdmin(config), region, change, timeout);
    }
    if (result.isDone()) {
      System.out.println(success);
      return 0;
    }
    result.refusals().forEach(why -> System.err.println("refused: " + Terminal.oneLine(why)));
    System.err.printf(
        "lantern: done in %d of %s's %d lanes. See `lantern status`; it is safe to run this again.%n",
        result.lanesDone(), region, result.lanes());
    return 1;
  }

  /** A voter may have been taken out of the file too early. */
  static Region regionOf(Config config, ReplicaId id) {
    if (config.topology().has(id)) return config.replica(id).region();
    try (var client = new AdminClient(config)) {
      return client.view(Credentials.forAdmin(config)).regions().stream()
          .flatMap(region -> region.states().stream())
          .filter(state -> state.lanes().stream().anyMatch(l -> l.voters().contains(id.name())))
          .map(state -> new Region(state.region()))
          .findFirst()
          .orElseGet(() -> config.replica(id).region());
    }
  }
}
