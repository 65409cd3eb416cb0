package lantern.lab.dev;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.base.access.Authority;
import lantern.base.cluster.LaneCounts;
import lantern.base.config.Notation;
import lantern.node.cli.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern dev}: runs a cluster, or gives an order to one that runs. */
@Command(
    name = "dev",
    description = "Runs a whole cluster on this machine, with distance between its regions.",
    sortOptions = false,
    showDefaultValues = true,
    footerHeading = "%nOrders, from another terminal, such as: lantern dev cut lisbon sydney%n",
    footer = Faults.HELP)
public final class DevCommand implements Subcommand, Callable<Integer> {
  private static final String KEY_FILE = "jwt.key";
  private static final int CORES_FOR_THREE = 6;
  private static final Path USUAL_FOLDER = Path.of(".lantern/dev");

  @Option(names = "--regions", paramLabel = "A,B", description = "The regions' names.")
  private String regions = Geography.FIVE_REGIONS;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description =
          "Replicas in each region. Default: those of the data, or 3, or 1 with under "
              + CORES_FOR_THREE
              + " cores.")
  private Optional<Integer> replicas = Optional.empty();

  @Option(
      names = "--lanes",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description =
          "Lanes in each home: 1, 2, 4 or 8. Default: those of the data, or as init writes.")
  private Optional<Integer> lanes = Optional.empty();

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways in each region.")
  private int gateways;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "The console's port. The first region's clients use P+1, P+2, ..., the second's P+101,"
              + " ..., and each admin port is 50 higher. 0 takes any free ports.")
  private int port = 8100;

  @Option(names = "--data", paramLabel = "DIR", description = "Holds config, data and logs.")
  private Path data = USUAL_FOLDER;

  @Option(names = "--fresh", description = "Delete the data of earlier runs first.")
  private boolean fresh;

  @Option(names = "--retention", paramLabel = "TIME", description = "How long events are kept.")
  private String retention = "10m";

  @Option(
      names = "--residency",
      paramLabel = "HOME=A,B",
      showDefaultValue = Visibility.NEVER,
      description =
          "Send that home's events only to these other regions. Repeat it for more homes.")
  private Map<String, String> residency = new LinkedHashMap<>();

  @Option(
      names = "--write-only",
      paramLabel = "A,B",
      showDefaultValue = Visibility.NEVER,
      description = "These regions take no other home's events.")
  private String writeOnly = "";

  @Option(names = "--auth", description = "Require tokens, and print one that allows everything.")
  private boolean auth;

  @Option(
      names = "--for-load",
      description = "Run the replicas with the JVM settings of production, as a benchmark needs.")
  private boolean forLoad;

  @Parameters(
      paramLabel = "ORDER",
      showDefaultValue = Visibility.NEVER,
      description = "For a cluster that runs; see below.")
  private List<String> order = List.of();

  private final PrintWriter out = new PrintWriter(System.out, true, System.out.charset());

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (order.isEmpty()) runCluster();
    else sendOrder();
    return 0;
  }

  private void runCluster() throws IOException, InterruptedException {
    var plan = plan(replicas.isPresent() ? replicas.get() : fittingReplicas());
    try (var folder = DevFolder.claim(plan.folder())) {
      if (fresh) folder.forgetEarlierRuns();
      folder.requireLayout(plan);
      int count = folder.settleLanes(lanes, Collections.max(plan.regions().values()));
      plan = plan.withSetting("lanes", Integer.toString(count));
      if (auth) createKey(plan.folder().resolve(KEY_FILE));
      try (var cluster = new DevCluster(plan);
          var control = new ControlServer(cluster, port)) {
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop));
        out.printf("Starting %d replicas in %s ...%n", cluster.replicas().size(), data);
        cluster.start(replica -> out.printf("  %s is ready%n", replica));
        out.println("Waiting for the regions to hear each other ...");
        cluster.awaitFeeds();
        folder.announce(control.url());
        out.println(Welcome.text(cluster, control.url(), orderPrefix()));
        reportCrashes(cluster);
      }
    }
  }

  private int fittingReplicas() throws IOException {
    var stored = fresh ? Optional.<Integer>empty() : DevFolder.storedReplicas(data);
    if (stored.isPresent()) return stored.get();
    int cores = Runtime.getRuntime().availableProcessors();
    if (cores >= CORES_FOR_THREE) return 3;
    out.printf("With %d cores, each region gets one replica. For more, add --replicas 3.%n", cores);
    return 1;
  }

  private DevLayout plan(int replicasEach) {
    try {
      Notation.duration(retention);
    } catch (IllegalArgumentException e) {
      throw new DevException("--retention: " + e.getMessage());
    }
    if (lanes.isPresent() && !LaneCounts.ALLOWED.contains(lanes.get()))
      throw new DevException("--lanes: expected 1, 2, 4 or 8");
    var plan =
        DevLayout.of(data, List.of(regions.split(",", -1)), replicasEach)
            .withGateways(gateways)
            .withBasePort(port)
            .withJvm(forLoad ? Jvm.FULL : Jvm.LIGHT)
            .withSetting("retention", retention);
    if (!residency.isEmpty()) {
      var lists = new StringJoiner(", ", "{", "}");
      residency.forEach((home, list) -> lists.add(known(home) + ": " + listOf(list)));
      plan = plan.withSetting("residency", lists.toString());
    }
    if (!writeOnly.isEmpty()) plan = plan.withSetting("write_only", listOf(writeOnly));
    return auth ? plan.withSetting("auth", "{hmac_secret_file: " + KEY_FILE + "}") : plan;
  }

  private String listOf(String names) {
    return names.isEmpty()
        ? "[]"
        : Stream.of(names.split(",", -1)).map(this::known).toList().toString();
  }

  private String known(String region) {
    if (List.of(regions.split(",", -1)).contains(region)) return region;
    throw new DevException("there is no region '" + region + "' in --regions " + regions);
  }

  private String orderPrefix() {
    return "./lantern dev" + (data.equals(USUAL_FOLDER) ? "" : " --data " + data);
  }

  /** Runs until the process is ended. */
  private void reportCrashes(DevCluster cluster) throws InterruptedException {
    while (true) {
      for (var replica : cluster.processes()) {
        if (replica.state() != ReplicaProcess.State.CRASHED) continue;
        Thread.sleep(200); // Ctrl-C reaches the replicas before it reaches the shutdown hook.
        if (replica.state() != ReplicaProcess.State.CRASHED) continue;
        out.printf("%s ended by itself; see %s%n", replica, replica.log());
        replica.kill();
      }
      Thread.sleep(500);
    }
  }

  private void sendOrder() throws IOException, InterruptedException {
    var path =
        order.stream()
            .map(word -> URLEncoder.encode(word, StandardCharsets.UTF_8))
            .collect(Collectors.joining("/", "/dev/", ""));
    URI url = DevFolder.controlUrl(data).resolve(path);
    try (var http = DevCluster.newHttpClient()) {
      var request = HttpRequest.newBuilder(url).POST(BodyPublishers.noBody()).build();
      var response = http.send(request, BodyHandlers.ofString());
      if (response.statusCode() != 200) throw new DevException(response.body().strip());
    }
  }

  private static void createKey(Path file) throws IOException {
    if (!Files.exists(file)) Files.writeString(file, Authority.newSecret());
  }
}
