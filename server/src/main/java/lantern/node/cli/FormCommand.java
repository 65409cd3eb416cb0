package lantern.node.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.admin.FormingCheck;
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
  private static final Duration ASK_EVERY = Duration.ofMillis(500);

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
              + " events, or does not answer. Those events are then lost for good, and every viewer of its topics reloads.")
  private boolean acceptsLoss;

  /** The regions go side by side, so that one which is refused or slow holds up no other. */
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
    return switch (check(config, region)) {
      case FormingCheck.Formed _ -> {
        System.out.println(region + " has formed already; `lantern status` shows how it is.");
        yield 0;
      }
      case FormingCheck.Lost(var holder) when !acceptsLoss ->
          refuse(
              "%s has formed before, and %s still holds its events. Start its replicas on their own folders. If those are lost, add --accept-loss: its topics then start again, and every viewer reloads"
                  .formatted(region, holder));
      case FormingCheck.Unknown(var silent) when !acceptsLoss ->
          refuse(
              "cannot tell whether %s has formed before (%s: %s). To form it anyway, add --accept-loss"
                  .formatted(region, silent.id(), silent.error()));
      default -> {
        System.out.println("Forming " + region + ", as soon as all its replicas are up.");
        var order = new Change.Form(config.topology().replicas(region), acceptsLoss);
        yield options.carryOut(
            config,
            region,
            order,
            region
                + " has formed. Unless an older region lives on, tokens with a `sub` or `jti` and an earlier `iat` are void.");
      }
    };
  }

  /** Waits for the answers that it needs, unless the loss is accepted. */
  private FormingCheck check(Config config, Region region) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
    try (var client = new AdminClient(config)) {
      for (boolean isFirst = true; ; isFirst = false) {
        var check = FormingCheck.of(client.view(Credentials.forAdmin(config)), region);
        if (!(check instanceof FormingCheck.Unknown(var silent))
            || acceptsLoss
            || System.nanoTime() - deadlineNanos > 0) return check;
        if (isFirst) {
          System.out.println(
              Terminal.oneLine(
                  "Waiting to hear whether %s is new (%s: %s)."
                      .formatted(region, silent.id(), silent.error())));
        }
        Thread.sleep(ASK_EVERY);
      }
    }
  }

  private static int refuse(String why) {
    System.err.println("refused: " + Terminal.oneLine(why));
    return 1;
  }
}
