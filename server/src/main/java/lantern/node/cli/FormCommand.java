package lantern.node.cli;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.replica.Controls.Change;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "form",
    description = {
      "Let new regions start publishing.",
      "A region whose folders are all empty waits for this order. The command waits until all"
          + " the region's replicas are up, and exits 0 once it has formed. It does nothing to a"
          + " region in which any replica has a log, so it is safe to repeat.",
      Credentials.ADMIN_HELP
    })
final class FormCommand implements Callable<Integer> {
  @Mixin private ChangeOptions options = new ChangeOptions();

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "Form only this region. Default: every region of the config.")
  private @Nullable String only;

  @Option(
      names = "--accept-loss",
      description =
          "Also form a region that has lost every disk, though another region still holds its"
              + " events. Those are then lost for good, and every viewer of its topics reloads.")
  private boolean acceptsLoss;

  /** The regions go side by side, so that one which is down holds up no other. */
  @Override
  public Integer call() throws Exception {
    Config config = options.config();
    List<Region> regions =
        only == null ? config.topology().regions() : List.of(config.region(only));
    List<Callable<Integer>> tasks =
        regions.stream().<Callable<Integer>>map(region -> () -> form(config, region)).toList();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      int code = 0;
      for (var done : threads.invokeAll(tasks)) code |= done.get();
      return code;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  private int form(Config config, Region region) throws InterruptedException {
    if (hasFormed(config, region)) {
      System.out.println(region + " has formed already; `lantern status` shows how it is.");
      return 0;
    }
    System.out.println("Forming " + region + ", as soon as all its replicas are up.");
    var order = new Change.Form(config.topology().replicas(region), acceptsLoss);
    return options.carryOut(config, region, order, region + " has formed.");
  }

  private static boolean hasFormed(Config config, Region region) {
    try (var client = new AdminClient(config)) {
      return client.view(region, Credentials.forAdmin(config)).states().stream()
          .flatMap(state -> state.lanes().stream())
          .anyMatch(lane -> lane.committedThrough() > 0);
    }
  }
}
