package lantern.node.cli;

import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import lantern.base.config.Config;
import lantern.node.server.GatewayServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = {
      "Run a gateway: the whole client API, with no log and no vote.",
      "It follows only the topics that its clients use, through a replica of its region. It is in"
          + " no config file, so start and stop as many as the load needs."
    })
final class GatewayCommand implements Callable<Void> {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--region",
      paramLabel = "REGION",
      required = true,
      description = "Whose replicas it uses.")
  private String region = "";

  @Option(
      names = "--client",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Where it listens for clients.")
  private InetSocketAddress client = new InetSocketAddress(0);

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Where it listens for probes and metrics. This is also its name in status.")
  private InetSocketAddress admin = new InetSocketAddress(0);

  @Override
  public Void call() throws Exception {
    Config config = configOption.load();
    GatewayServer.run(configOption::load, config.region(region), client, admin);
    return null;
  }
}
