package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Function;
import lantern.base.config.Config;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterInquiry;
import lantern.node.admin.Json;
import lantern.node.admin.Unanswered;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that put a question to every process have in common. */
final class InquiryOptions {
  static final String HELP = "Asks every replica and gateway. Exits 1 if any did not answer.";

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--json", description = "Print the whole answer as JSON.")
  private boolean json;

  /** Returns the exit code. */
  <T> int print(
      Function<ClusterInquiry, T> question,
      Function<T, String> screen,
      Function<T, List<Unanswered>> gaps) {
    Config config = configOption.load();
    try (var client = new AdminClient(config, ManagementFactory.getRuntimeMXBean().getUptime())) {
      T answer = question.apply(new ClusterInquiry(client, Credentials.forAdmin(config)));
      new PrintStream(System.out, true, UTF_8)
          .println(json ? Terminal.oneLine(Json.write(answer)) : screen.apply(answer));
      for (var gap : gaps.apply(answer)) {
        System.err.println(
            Terminal.oneLine("lantern: no answer from " + gap.process() + ": " + gap.error()));
      }
      return gaps.apply(answer).isEmpty() ? 0 : 1;
    }
  }
}
