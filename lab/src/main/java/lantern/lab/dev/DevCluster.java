package lantern.lab.dev;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.lab.dev.wan.DevWan;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterView;
import lantern.node.admin.ReplicaState;
import lantern.node.admin.UpgradeView;

/** The replicas of a plan and the links between them. Safe on any thread. */
public final class DevCluster implements AutoCloseable {
  private static final Duration READY_PATIENCE = Duration.ofMinutes(3);
  private static final int LOG_EXCERPT_LINES = 15;

  private final String name;
  private final Ports ports;
  private final DevWan wan = new DevWan(Geography::delayMs);
  private final HttpClient http = newHttpClient();
  private final Set<ReplicaId> retired = new HashSet<>();
  private volatile DevLayout plan;
  private volatile List<ReplicaProcess> processes = List.of();

  /** Writes the config files, and starts no replica. */
  public DevCluster(DevLayout plan) {
    this.plan = plan;
    this.name = DevFolder.clusterName(plan.folder());
    this.ports = new Ports(plan.basePort());
    try {
      replan(plan);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Starts every process that is down, and waits until all are ready. */
  public DevCluster start() {
    return start(_ -> {});
  }

  DevCluster start(Consumer<ReplicaProcess> onReady) {
    processes.forEach(ReplicaProcess::start);
    for (var process : processes) {
      awaitReady(process);
      onReady.accept(process);
    }
    return this;
  }

  /**
   * Rewrites the config files, which the running processes take up. New replicas are not started,
   * and those no longer in the plan are killed.
   */
  public synchronized void replan(DevLayout next) {
    adopt(next);
    regions().forEach(region -> writeConfig(region, next.configFile(region)));
  }

  /**
   * Adds replicas as the guide does: they run on the new file before any other process is given it.
   * Until the last step, each has a file of its own, which then becomes a link to its region's.
   */
  public synchronized void grow(Region region, int count) throws IOException {
    var before = processes;
    adopt(plan.withRegion(region, plan.regions().getOrDefault(region, 0) + count));
    var added = processes.stream().filter(it -> !before.contains(it)).toList();
    for (var newcomer : added) {
      writeConfig(region, newcomer.takeOwnConfigFile());
      newcomer.start();
    }
    added.forEach(it -> await(it, "did not start", () -> answers(it, "/healthz")));
    replan(plan);
    for (var newcomer : added) {
      var link = Files.createSymbolicLink(draft(), plan.configFile(region).getFileName());
      Files.move(link, newcomer.takeOwnConfigFile(), ATOMIC_MOVE);
    }
  }

  private void adopt(DevLayout next) {
    var kept = new ArrayList<ReplicaProcess>();
    var regions = List.copyOf(next.regions().keySet());
    next.regions()
        .forEach(
            (region, count) -> {
              for (int number = 1; number <= count + next.gateways(); number++)
                kept.add(findOrAdd(region, regions.indexOf(region), number, next));
            });
    kept.removeIf(process -> retired.contains(process.id()));
    processes.stream().filter(old -> !kept.contains(old)).forEach(ReplicaProcess::kill);
    processes = List.copyOf(kept);
    plan = next;
  }

  /** Takes these out of the config files for good, whatever their numbers. */
  public synchronized void retire(List<ReplicaProcess> replicas) {
    replicas.forEach(replica -> retired.add(replica.id()));
    replan(plan);
  }

  public DevLayout plan() {
    return plan;
  }

  public DevWan wan() {
    return wan;
  }

  public List<Region> regions() {
    return List.copyOf(plan.regions().keySet());
  }

  /** Each pair of regions, once. */
  List<List<Region>> links() {
    var regions = regions();
    var links = new ArrayList<List<Region>>();
    for (int a = 0; a < regions.size(); a++) {
      for (int b = a + 1; b < regions.size(); b++)
        links.add(List.of(regions.get(a), regions.get(b)));
    }
    return links;
  }

  public Region region(String name) {
    var region = new Region(name);
    if (plan.regions().containsKey(region)) return region;
    throw new DevException("there is no region '" + name + "', only " + regions());
  }

  /** Replicas and gateways. */
  public List<ReplicaProcess> processes() {
    return processes;
  }

  public List<ReplicaProcess> gateways() {
    return processes.stream().filter(ReplicaProcess::isGateway).toList();
  }

  public List<ReplicaProcess> replicas() {
    return processes.stream().filter(process -> !process.isGateway()).toList();
  }

  public List<ReplicaProcess> replicas(Region region) {
    return replicas().stream().filter(replica -> replica.region().equals(region)).toList();
  }

  public ReplicaProcess replica(String id) {
    return find(new ReplicaId(id))
        .orElseThrow(() -> new DevException("there is no replica '" + id + "', only " + processes));
  }

  /** A token that allows everything for a week, if auth is on. */
  public Optional<String> token() {
    var grant = Grant.everythingUntil(Instant.now().plus(Duration.ofDays(7)).toEpochMilli());
    return config().auth().flatMap(Mint::of).map(mint -> mint.token(grant));
  }

  public void awaitReady(ReplicaProcess replica) {
    await(replica, "did not get ready", () -> answers(replica, "/readyz"));
  }

  /**
   * A replica is ready before it has heard the other regions; this waits for that, and for the
   * feature level.
   */
  void awaitFeeds() {
    var token = token();
    try (var admin = new AdminClient(config())) {
      for (var region : regions()) {
        await(
            replicas(region).getFirst(),
            "or a neighbour did not hear from every home",
            () -> admin.view(region, token).replicas().stream().allMatch(DevCluster::hearsAll));
      }
      await(
          replicas().getFirst(),
          "or another replica did not reach the newest feature level",
          () -> isSettled(admin.view(token).upgrade()));
    }
  }

  /** As the first region sees it. The client and admin addresses are the same for all. */
  public Config config() {
    return Config.load(plan.configFile(regions().getFirst()));
  }

  /** Lets every replica drain, all at once. */
  public void stop() {
    processes.stream().map(ReplicaProcess::stop).toList().forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    processes.forEach(ReplicaProcess::kill);
    wan.close();
    http.shutdownNow();
  }

  static HttpClient newHttpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  private void await(ReplicaProcess replica, String otherwise, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + READY_PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      for (var other : processes) {
        if (other.state() == ReplicaProcess.State.CRASHED) throw failure(other, "ended by itself");
      }
      if (System.nanoTime() > deadlineNanos) throw failure(replica, otherwise);
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  /** A folder of an older release has its trial first. */
  private static boolean isSettled(UpgradeView upgrade) {
    return upgrade.hasFinished() || upgrade.trialLeftMs() > 0;
  }

  private static boolean hearsAll(ClusterView.Answer answer) {
    return answer.state() instanceof ReplicaState state
        && state.homes().stream().noneMatch(home -> home.state().equals("cut_off"));
  }

  private boolean answers(ReplicaProcess replica, String path) {
    var request =
        HttpRequest.newBuilder(replica.adminUrl().resolve(path))
            .timeout(Duration.ofSeconds(2))
            .build();
    return http.sendAsync(request, BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }

  private Optional<ReplicaProcess> find(ReplicaId id) {
    return processes.stream().filter(replica -> replica.id().equals(id)).findAny();
  }

  /** A region's gateways take the numbers, and so the ports, that follow its replicas'. */
  private ReplicaProcess findOrAdd(Region region, int regionIndex, int number, DevLayout next) {
    int gateway = number - next.regions().getOrDefault(region, 0);
    var id = new ReplicaId(region + (gateway > 0 ? "-gateway-" + gateway : "-" + number));
    return find(id)
        .orElseGet(
            () -> {
              var addresses =
                  new ReplicaProcess.Addresses(
                      ports.client(regionIndex, number),
                      gateway > 0 ? OptionalInt.empty() : OptionalInt.of(ports.free()),
                      ports.admin(regionIndex, number));
              return new ReplicaProcess(id, region, addresses, next);
            });
  }

  private void writeConfig(Region reader, Path file) {
    var text = new StringBuilder("# Written by lantern dev, for the replicas of " + reader + ".\n");
    var settings = new TreeMap<>(plan.settings());
    settings.putIfAbsent("cluster", name);
    settings.forEach((key, yaml) -> text.append(key + ": " + yaml + "\n"));
    text.append("regions:\n");
    for (var region : regions()) {
      text.append("  \"" + region + "\":\n");
      replicas(region).forEach(replica -> text.append(configLine(replica, reader)));
    }
    try {
      Files.move(Files.writeString(draft(), text), file, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path draft() throws IOException {
    return Files.createDirectories(plan.folder()).resolve("config.draft");
  }

  private String configLine(ReplicaProcess replica, Region reader) {
    var peer = Ports.address(replica.addresses().peerPort().orElseThrow());
    if (!replica.region().equals(reader)) peer = wan.entrance(reader, replica.region(), peer);
    return "    - {id: %s, client: \"%s\", peer: \"%s\", admin: \"%s\"}\n"
        .formatted(
            replica.id(),
            replica.clientUrl().getAuthority(),
            Ports.HOST + ":" + peer.getPort(),
            replica.adminUrl().getAuthority());
  }

  private static DevException failure(ReplicaProcess replica, String what) {
    try {
      var lines = new String(Files.readAllBytes(replica.log()), UTF_8).lines().toList();
      var last = lines.subList(Math.max(0, lines.size() - LOG_EXCERPT_LINES), lines.size());
      return new DevException(
          replica + " " + what + ". " + replica.log() + " ends:\n" + String.join("\n", last));
    } catch (IOException e) {
      return new DevException(replica + " " + what + ", and has no log");
    }
  }
}
