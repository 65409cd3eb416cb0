package lantern.node.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ReplicaState;
import lantern.node.replica.Controls.Change;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Let a region that lost power publish without some machines.",
      "After most of its machines have rebooted together, a region waits for all of them, since a"
          + " disk that came back old looks healthy. With this you promise that the named"
          + " machines will not come back as they were, and that no other disk was wiped or"
          + " restored. If that is false, acknowledged events can be lost.",
      Credentials.ADMIN_HELP
    })
final class VouchCommand implements Callable<Integer> {
  @Mixin private ChangeOptions options = new ChangeOptions();

  @Option(
      names = "--gone",
      paramLabel = "ID",
      split = ",",
      required = true,
      description = "The replicas to go on without, all of one region.")
  private List<ReplicaId> gone = new ArrayList<>();

  @Option(
      names = "--accept-loss",
      description =
          "Go on even if most disks are gone, empty or copies. Events that only the named"
              + " machines hold are then lost for good, and every viewer reloads.")
  private boolean acceptsLoss;

  @Override
  public Integer call() throws InterruptedException {
    Config config = options.config();
    var regions = gone.stream().map(id -> ChangeOptions.regionOf(config, id)).distinct().toList();
    if (regions.size() != 1) throw new ConfigException("name the replicas of one region at a time");
    Region region = regions.getFirst();
    try (var client = new AdminClient(config)) {
      for (ReplicaState state : client.view(region, Credentials.forAdmin(config)).states()) {
        if (gone.contains(new ReplicaId(state.replica()))) {
          throw new ConfigException(state.replica() + " answers, so it is not gone");
        }
      }
    }
    return options.carryOut(
        config, region, new Change.Vouch(gone, acceptsLoss), region + " can publish.");
  }
}
