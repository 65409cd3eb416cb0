package lantern.node.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterView;
import lantern.node.admin.FormingCheck;
import lantern.node.admin.LifeView;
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
              + " events, or does not answer. Those events are then lost for good, and every viewer of its topics reloads."
              + " First raise its number in the config file's `lives`, which fences its old machines.")
  private boolean acceptsLoss;

  @Option(
      names = "--unconfirmed",
      description =
          "Do not wait for another region to confirm the region's life, and do not require that"
              + " life to be new. Also lets a restored region go on. If you later give these"
              + " machines up, nothing may stop them.")
  private boolean isUnconfirmed;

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
    var view = survey(config, region);
    var check = FormingCheck.of(view, region);
    if (check instanceof FormingCheck.Formed) {
      if (isUnconfirmed)
        return order(config, region, region + " works, on the folders that it had.");
      System.out.println(region + " has formed already; `lantern status` shows how it is.");
      return 0;
    }
    var refusal = objectionTo(check, view, config, region);
    if (refusal.isPresent()) return refuse(refusal.get());
    System.out.println("Forming " + region + ", as soon as all its replicas are up.");
    if (acceptsLoss && !isRaised(view, config, region)) {
      System.out.println(
          "This order cannot fence, since the life of %s is not raised. If it has old machines, keep them from starting."
              .formatted(region));
    }
    return order(
        config,
        region,
        region
            + " has formed. Unless an older region lives on, tokens with a `sub` or `jti` and an earlier `iat` are void.");
  }

  private int order(Config config, Region region, String success) throws InterruptedException {
    var order = new Change.Form(config.topology().replicas(region), acceptsLoss, isUnconfirmed);
    return options.carryOut(config, region, order, success);
  }

  private Optional<String> objectionTo(
      FormingCheck check, ClusterView view, Config config, Region region) {
    if (acceptsLoss ? goesAhead(view, config, region) : check instanceof FormingCheck.New)
      return Optional.empty();
    String raise = config.lives().askToRaise(region, usedLife(view, region));
    if (view.states().stream().anyMatch(it -> it.life() == 0)) {
      raise +=
          ". Some replicas run a release that refuses `lives`, so first upgrade them, or add --unconfirmed to go on with no fence";
    }
    return Optional.of(
        switch (check) {
          case FormingCheck.Lost(var holder) when !acceptsLoss ->
              "%s has formed before, and %s still holds its events. Start its replicas on their own folders. If those are lost, add --accept-loss: its topics then start again, and every viewer reloads"
                  .formatted(region, holder);
          case FormingCheck.Unknown(var silent) when !acceptsLoss ->
              "cannot tell whether %s has formed before (%s: %s). If it is new, add --accept-loss --unconfirmed"
                  .formatted(region, silent.id(), silent.error());
          case FormingCheck.New _ -> raise + ". If the region is new, leave --accept-loss out";
          case FormingCheck.Unknown _ ->
              raise + ". If the region is new, add --unconfirmed instead";
          default -> raise;
        });
  }

  /** A home that no other region copies looks new, so every accepted loss needs a new life. */
  private boolean goesAhead(ClusterView view, Config config, Region region) {
    return isUnconfirmed || view.regions().size() == 1 || isRaised(view, config, region);
  }

  private static boolean isRaised(ClusterView view, Config config, Region region) {
    return config.lives().of(region) > usedLife(view, region);
  }

  private static int usedLife(ClusterView view, Region region) {
    return LifeView.highest(view.states(), region.name(), LifeView::used);
  }

  /** Waits for the answers that it needs. */
  private ClusterView survey(Config config, Region region) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
    try (var client = new AdminClient(config)) {
      for (boolean isFirst = true; ; isFirst = false) {
        var view = client.view(Credentials.forAdmin(config));
        if (!(FormingCheck.of(view, region) instanceof FormingCheck.Unknown(var silent))
            || acceptsLoss
            || System.nanoTime() - deadlineNanos > 0) return view;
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
