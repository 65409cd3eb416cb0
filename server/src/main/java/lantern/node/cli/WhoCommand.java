package lantern.node.cli;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.base.config.ConfigException;
import lantern.base.topic.Topic;
import lantern.node.admin.ClusterInquiry;
import lantern.node.admin.ConnectionView;
import lantern.node.admin.ConnectionsView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "who",
    description = {
      "Show a user's connections or a topic's viewers, what they were sent, and why they ended.",
      InquiryOptions.HELP,
      Credentials.ADMIN_HELP
    },
    footer = {"%nFor example:", "  lantern who --sub alice --topic lisbon/acme/roadmap"})
final class WhoCommand implements Callable<Integer> {
  @Option(names = "--sub", paramLabel = "USER", description = "Only this user's connections.")
  private String sub = "";

  @Option(
      names = "--topic",
      paramLabel = "TOPIC",
      description = "Only those that follow this topic or a feed of it, did, or were refused it.")
  private String topic = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show so many open ones, and as many that ended. Default: 25. At most 100.")
  private int limit = ClusterInquiry.DEFAULT_CONNECTIONS;

  @Mixin private InquiryOptions inquiry = new InquiryOptions();

  @Override
  public Integer call() {
    if (!topic.isEmpty() && Topic.parse(topic).isEmpty())
      throw new ConfigException("--topic: " + Topic.RULE);
    if (limit < 1 || limit > ClusterInquiry.MAX_CONNECTIONS)
      throw new ConfigException("--limit is from 1 to 100");
    return inquiry.print(
        all -> all.connections(sub, topic, limit), WhoCommand::screen, ConnectionsView::unanswered);
  }

  private static String screen(ConnectionsView view) {
    var shown = Stream.concat(view.connections().stream(), view.ended().stream()).toList();
    String total = view.connectionCount() + " open, " + view.endedCount() + " ended lately";
    boolean isAll = shown.size() == view.connectionCount() + view.endedCount();
    return Stream.concat(
            shown.stream().flatMap(WhoCommand::lines),
            Stream.concat(
                Stream.of(isAll ? total : total + "; " + shown.size() + " are shown"),
                Stream.ofNullable(view.forgottenUntil())
                    .map("Connections that ended by %s may not be on record."::formatted)))
        .map(Terminal::oneLine)
        .collect(Collectors.joining("\n"));
  }

  /** Each line after the first starts with its time, so they sort into the connection's story. */
  private static Stream<String> lines(ConnectionView it) {
    String title =
        "%s: %s, %s on %s, from %s"
            .formatted(
                requireNonNullElse(it.user(), "(no user)"),
                (it.endedAt() == null ? "open" : "ended")
                    + (it.stalled() ? " and not reading" : ""),
                it.transport(),
                it.process(),
                it.forwardedFor() == null
                    ? it.address()
                    : it.forwardedFor() + " through " + it.address());
    var story =
        Stream.of(
                it.earlierTopics().stream().map(WhoCommand::line),
                it.topics().stream().map(WhoCommand::line),
                it.notices().stream().map(WhoCommand::line))
            .flatMap(Function.identity())
            .sorted()
            .collect(Collectors.toCollection(ArrayList::new));
    story.addFirst(it.openedAt() + " opened");
    if (Boolean.TRUE.equals(it.lacksEarlierTopics()))
      story.add(1, "It followed more topics, which are no longer on record.");
    if (it.endedAt() != null)
      story.add(it.endedAt() + " ended (" + it.reason() + "): " + it.message());
    return Stream.of(Stream.of(title), story.stream().map("  "::concat), Stream.of(""))
        .flatMap(Function.identity());
  }

  private static String line(ConnectionView.Followed it) {
    String until = it.leftAt() == null ? "" : "; until " + it.leftAt();
    if (it.roster()) return it.askedAt() + " joined the roster of " + it.topic() + until;
    return "%s %s %s after %s, and was sent up to %s; %s, lag %s%s"
        .formatted(
            it.askedAt(),
            it.watch() ? "watched" : "subscribed to",
            it.topic(),
            it.from(),
            it.cursor(),
            it.behind() == null ? "unknown how far behind" : it.behind() + " behind",
            it.lagMs() == null ? "unknown" : it.lagMs() + " ms",
            until);
  }

  private static String line(ConnectionView.Notice it) {
    return Stream.of(
                it.time(), "was told:", it.type(), it.code(), it.topic(), it.home(), it.cursor())
            .filter(Objects::nonNull)
            .collect(Collectors.joining(" "))
        + (it.message() == null ? "" : ": " + it.message());
  }
}
