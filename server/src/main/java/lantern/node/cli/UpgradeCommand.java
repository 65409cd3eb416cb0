package lantern.node.cli;

import java.time.Duration;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "upgrade", description = "Finish an upgrade, so that its new features can be used.")
final class UpgradeCommand {
  private static final Duration ROUND_GAP = Duration.ofMillis(500);

  /** Time for a process that has just started to be heard, and one that has left to be missed. */
  private static final int MAX_ROUNDS = 30;

  @Command(
      description = {
        "Raise the cluster's feature level now.",
        "The level rises by itself once every replica and gateway has run the new release for an"
            + " hour, in which no token with a sub or jti lacked an iat. This skips the wait."
            + " Afterwards such tokens get 401, and the older release is refused, so the upgrade"
            + " cannot be taken back. It is safe to run this again.",
        Credentials.ADMIN_HELP
      })
  int finish(@Mixin ConfigOption configOption) throws InterruptedException {
    Config config = configOption.load();
    try (var client = new AdminClient(config)) {
      int goal = 0;
      for (int round = 0; ; round++) {
        var view = client.view(Credentials.forAdmin(config));
        if (round == 0) {
          goal = view.upgrade().newestLevel();
          view.upgrade().undatedTokens().map(Terminal::oneLine).ifPresent(System.err::println);
        }
        if (view.upgrade().level() >= goal) {
          System.out.println(view.upgrade().describe());
          return 0;
        }
        if (round == MAX_ROUNDS || view.upgrade().level() == 0) {
          explain(view);
          return 1;
        }
        // The others count a stopped replica's last word for seconds, and would close the way back.
        if (view.upgrade().waitsFor().isEmpty()) client.finishUpgrade(Credentials.forAdmin(config));
        Thread.sleep(ROUND_GAP);
      }
    }
  }

  private static void explain(ClusterView view) {
    var upgrade = view.upgrade();
    upgrade.waitsFor().forEach(why -> System.err.println("refused: " + Terminal.oneLine(why)));
    // Even a refused order may have closed the way back.
    if (upgrade.level() > 0) System.err.println(upgrade.describe());
    String cause;
    if (upgrade.level() == 0) {
      var first = view.regions().getFirst().replicas().getFirst();
      cause = "no replica gives its state; " + first.id() + " " + first.error();
    } else if (upgrade.waitsFor().isEmpty()) {
      cause =
          "one replica must hear all the others, and their config files must list the same replicas";
    } else {
      cause = "every listed replica, and every connected gateway, must run the new release";
    }
    System.err.println(
        Terminal.oneLine(
            "lantern: the feature level has not risen: " + cause + ". See `lantern status`."));
  }
}
