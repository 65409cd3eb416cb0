package lantern.node.cli;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Callable;
import lantern.base.access.Fingerprints;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterView;
import lantern.node.admin.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the whole cluster, what is stuck, and what to do.",
      "Asks every admin port in the config. Exits 0 if nothing is wrong, and 1 otherwise.",
      Credentials.ADMIN_HELP
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--json", description = "Print every replica's state and every problem as JSON.")
  private boolean json;

  @Override
  public Integer call() {
    Config config = configOption.load();
    try (var client = new AdminClient(config, ManagementFactory.getRuntimeMXBean().getUptime())) {
      ClusterView view =
          client
              .view(Credentials.forAdmin(config))
              .comparedWithSecrets(Fingerprints.ofSecrets(config));
      System.out.println(json ? Terminal.oneLine(Json.write(view)) : StatusScreen.of(view));
      return view.problems().isEmpty() ? 0 : 1;
    }
  }
}
