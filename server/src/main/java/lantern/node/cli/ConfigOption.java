package lantern.node.cli;

import java.nio.file.Path;
import lantern.base.config.Config;
import picocli.CommandLine.Option;

/** The {@code --config} of every command that reads the file. */
final class ConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:LANTERN_CONFIG:-lantern.yaml}",
      description = "The config file. Default: $$LANTERN_CONFIG, or lantern.yaml.")
  private Path file = Path.of("");

  Config load() {
    return Config.load(file);
  }
}
