package lantern.node.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import lantern.base.config.ConfigException;
import lantern.base.topic.Topic;
import lantern.node.admin.ClusterInquiry;
import lantern.node.admin.UsageView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "usage",
    description = {
      "Show what the busiest projects have used, since each process started.",
      InquiryOptions.HELP,
      Credentials.ADMIN_HELP
    })
final class UsageCommand implements Callable<Integer> {
  private static final int BUSIEST = 25;

  @Parameters(
      paramLabel = "PROJECT",
      arity = "0..32",
      description = "Show these instead, such as lisbon/acme.")
  private List<String> projects = new ArrayList<>();

  @Option(names = "--all", description = "Show every project instead, by name.")
  private boolean showsAll;

  @Mixin private InquiryOptions inquiry = new InquiryOptions();

  @Override
  public Integer call() {
    if (showsAll && !projects.isEmpty())
      throw new ConfigException("give --all or projects, not both");
    for (String project : projects) {
      if (Topic.parse(project).filter(it -> it.project().equals(project)).isEmpty()) {
        throw new ConfigException("a project is a topic's first two segments, such as lisbon/acme");
      }
    }
    System.err.println(
        "lantern: a process counts from its own start, so a restart lowers these sums");
    return inquiry.print(this::ask, UsageCommand::screen, UsageView::unanswered);
  }

  private UsageView ask(ClusterInquiry cluster) {
    if (showsAll) return cluster.allUsage();
    return projects.isEmpty() ? cluster.busiest(BUSIEST) : cluster.usageOf(projects);
  }

  private static String screen(UsageView view) {
    var others =
        Stream.of(view.others())
            .filter(it -> it.published() + it.delivered() + it.socketSeconds() > 0);
    return Terminal.table(
        List.of("PROJECT", "PUBLISHED", "PUBLISHED BYTES", "DELIVERED", "SOCKET SECONDS"),
        Stream.concat(view.projects().stream(), others)
            .map(
                it ->
                    Stream.of(
                        it.project(),
                        it.published(),
                        it.publishedBytes(),
                        it.delivered(),
                        it.socketSeconds()))
            .map(row -> row.map(String::valueOf).toList()));
  }
}
