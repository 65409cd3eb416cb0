package lantern.node.cli;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.node.server.Server;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = {
      "Run one replica.",
      "A new region forms once all its replicas are up together. SIGTERM hands over leadership,"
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

  @Override
  public Void call() throws Exception {
    Config config = configOption.load();
    Server.run(config, config.replica(id).id(), data, Optional.ofNullable(bind));
    return null;
  }
}
