package lantern.node.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.Function;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.ConfigException;
import lantern.base.config.Notation;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** Where the process starts. */
@Command(
    name = "lantern",
    description = "Carries events to browsers in every region, in order and without gaps.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class)
public final class Main {
  /** In the order of --help. */
  private static final List<Class<?>> OWN_COMMANDS =
      List.of(
          InitCommand.class,
          ServeCommand.class,
          FormCommand.class,
          GatewayCommand.class,
          PublishCommand.class,
          TailCommand.class,
          HistoryCommand.class,
          TokenCommand.class,
          FeedCommand.class,
          RevokeCommand.class,
          StatusCommand.class,
          WhoCommand.class,
          UsageCommand.class,
          MembersCommand.class,
          MoveCommand.class,
          ConfigCommand.class,
          VouchCommand.class,
          UpgradeCommand.class,
          PrepareCommand.class,
          HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    // Configs, SQL and paths are formatted too, and some locales have digits of their own.
    Locale.setDefault(Locale.ROOT);
    Logs.install();
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    var line = new CommandLine(new Main());
    ServiceLoader.load(Subcommand.class).stream()
        .sorted(Comparator.comparing(provider -> provider.type().getName()))
        .forEach(provider -> line.addSubcommand(provider.get()));
    OWN_COMMANDS.forEach(line::addSubcommand);
    return line.setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .registerConverter(Duration.class, text -> convert(Notation::duration, text))
        .registerConverter(InetSocketAddress.class, text -> convert(Notation::address, text))
        .registerConverter(ReplicaId.class, text -> new ReplicaId(convert(Notation::name, text)))
        .setExecutionStrategy(Main::run)
        .setExecutionExceptionHandler(Main::explain);
  }

  private static int run(ParseResult parsed) {
    // The JVM decodes arguments by the locale, and puts this in place of what it cannot.
    if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      var err = parsed.commandSpec().commandLine().getErr();
      err.println("lantern: an argument is not valid text here; use a UTF-8 locale");
      return 1;
    }
    return new RunLast().execute(parsed);
  }

  private static <T> T convert(Function<String, T> parser, String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** A mistake of the user's gets one line. Anything else is a bug, and keeps its stack trace. */
  private static int explain(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    String message =
        switch (failure) {
          case ConfigException e -> e.getMessage();
          // These give only a path or a number, and leave the cause to their name.
          case FileSystemException _, CharacterCodingException _ -> failure.toString();
          case IOException e -> Objects.requireNonNullElse(e.getMessage(), e.toString());
          case UncheckedIOException e -> e.getMessage();
          default -> throw failure;
        };
    ("lantern: " + message).lines().map(Terminal::oneLine).forEach(command.getErr()::println);
    return 1;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"lantern " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
