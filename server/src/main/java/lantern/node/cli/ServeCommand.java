package lantern.node.cli;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.node.server.Server;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = {
      "Run one replica.",
      "A new region then waits for `lantern form`. SIGTERM hands over leadership,"
          + " sends clients elsewhere within the config's drain time, and exits 0."
    })
final class ServeCommand implements Callable<Void> {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--replica",
      paramLabel = "ID",
      required = true,
      description = "Which of the config's replicas this is.")
  private ReplicaId id = new ReplicaId("");

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "Its own folder, on a local disk. Empty on a new machine.")
  private Path data = Path.of("");

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Listen here, such as on 0.0.0.0, in place of the hosts in the config.")
  private @Nullable String bind;

  @Option(
      names = "--form",
      description =
          "Form the region with no order, whenever all its replicas are up and empty. For tests"
              + " only: a machine with the wrong config file then forms a region of its own, whose"
              + " events are lost. LANTERN_FORM=1 does the same.")
  private boolean form;

  @Override
  public Void call() throws Exception {
    Config config = configOption.load();
    Server.run(
        configOption::load,
        config.replica(id).id(),
        data,
        Optional.ofNullable(bind),
        form || isFormInEnvironment());
    return null;
  }

  private static boolean isFormInEnvironment() {
    return switch (System.getenv()
        .getOrDefault("LANTERN_FORM", "")
        .strip()
        .toLowerCase(Locale.ROOT)) {
      case "1", "true" -> true;
      case "", "0", "false" -> false;
      default -> throw new ConfigException("LANTERN_FORM is 1 or 0");
    };
  }
}
