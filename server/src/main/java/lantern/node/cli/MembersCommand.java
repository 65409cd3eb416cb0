package lantern.node.cli;

import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.node.replica.Controls.Change;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "members", description = "Add a voter to a region, or remove one.")
final class MembersCommand {
  @Command(
      description = {
        "Make a replica a voter of its region.",
        "First list it in the config file of every process, and start it."
            + " It copies the lanes, but its acknowledgements count only after this.",
        Credentials.ADMIN_HELP
      })
  int add(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "ID", description = "The replica.") ReplicaId id)
      throws InterruptedException {
    Config config = options.config();
    Region region = config.replica(id).region();
    return options.carryOut(config, region, new Change.Add(id), id + " votes in " + region + ".");
  }

  @Command(
      description = {
        "End a replica's vote in its region.",
        "Afterwards stop it, and take it out of the config."
            + " To replace a machine, use none of this: start the same ID on an empty folder.",
        Credentials.ADMIN_HELP
      })
  int remove(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "ID", description = "The replica.") ReplicaId id)
      throws InterruptedException {
    Config config = options.config();
    Region region = ChangeOptions.regionOf(config, id);
    return options.carryOut(
        config, region, new Change.Remove(id), id + " does not vote in " + region + " now.");
  }
}
