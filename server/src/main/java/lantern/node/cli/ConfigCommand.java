package lantern.node.cli;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.base.config.Config;
import lantern.base.config.LiveConfig;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterView.Answer;
import lantern.node.admin.ReplicaState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "config",
    description = "Carry out a change of the config file that waits for an order.")
final class ConfigCommand {
  private static final Duration ROUND_GAP = Duration.ofMillis(500);

  /** Every replica has read a changed file by then. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Every home has committed an order by then, and every replica has heard so. */
  private static final Duration ORDER_PATIENCE = Duration.ofSeconds(20);

  @Command(
      description = {
        "Say what the changed config file deletes or sends further, and then do that.",
        "Replicas take up a changed file by themselves. Only a shorter retention or max_hold, a"
            + " changed residency, or a removed region, waits for this order. It is safe to run this again.",
        Credentials.ADMIN_HELP
      })
  int apply(@Mixin ConfigOption configOption) throws InterruptedException {
    Config config = configOption.load();
    try (var client = new AdminClient(config)) {
      Predicate<ReplicaState> hasFile = it -> hasTaken(it, config);
      var answers = await(client, config, hasFile, PATIENCE, () -> {});
      var others = states(answers).filter(hasFile.negate()).toList();
      if (!others.isEmpty()) {
        others.forEach(it -> complain(it.replica(), whyNot(it, config)));
        System.err.println(
            "lantern: nothing was applied. Every running replica must first take up this file.");
        return 1;
      }
      var pending = states(answers).flatMap(it -> it.configPending().stream()).distinct().toList();
      pending.forEach(what -> System.out.println("Applying: " + Terminal.oneLine(what)));
      Predicate<ReplicaState> isDone = it -> hasApplied(it, config);
      if (!pending.isEmpty()) {
        // An order lapses if its home has no leader, or has just taken up more of the file.
        Runnable order = () -> client.applyConfig(Credentials.forAdmin(config));
        answers = await(client, config, isDone, ORDER_PATIENCE, order);
      }
      var left =
          answers.stream().filter(it -> it.state() == null || !isDone.test(it.state())).toList();
      if (left.isEmpty()) {
        System.out.println(pending.isEmpty() ? "Nothing is pending." : "Applied on every replica.");
        return 0;
      }
      left.forEach(
          it ->
              complain(
                  it.id(),
                  it.state() == null ? String.valueOf(it.error()) : whyNot(it.state(), config)));
      System.err.printf(
          "lantern: done on %d of %d replicas. Run this again once the others answer.%n",
          answers.size() - left.size(), answers.size());
      return 1;
    }
  }

  private static boolean hasTaken(ReplicaState replica, Config file) {
    return replica.configId().equals(file.id()) && replica.configRefusal() == null;
  }

  /** One that comes back during the command may have nothing pending because its file is old. */
  static boolean hasApplied(ReplicaState replica, Config file) {
    return hasTaken(replica, file) && replica.configPending().isEmpty();
  }

  private static String whyNot(ReplicaState replica, Config config) {
    if (replica.configRefusal() != null) return LiveConfig.REFUSES + replica.configRefusal();
    return replica.configId().equals(config.id())
        ? "has not applied it"
        : "has another config file";
  }

  /** Gives the answers once all that have a state are so, or patience has run out. */
  private static List<Answer> await(
      AdminClient client,
      Config config,
      Predicate<ReplicaState> isSo,
      Duration patience,
      Runnable beforeEachRound)
      throws InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (true) {
      beforeEachRound.run();
      var answers =
          client.view(Credentials.forAdmin(config)).regions().stream()
              .flatMap(it -> it.replicas().stream())
              .toList();
      if (states(answers).allMatch(isSo) || System.nanoTime() - endNanos > 0) return answers;
      Thread.sleep(ROUND_GAP);
    }
  }

  private static Stream<ReplicaState> states(List<Answer> answers) {
    return answers.stream().map(Answer::state).filter(Objects::nonNull);
  }

  private static void complain(String replica, String why) {
    System.err.println(Terminal.oneLine(replica + " " + why));
  }
}
