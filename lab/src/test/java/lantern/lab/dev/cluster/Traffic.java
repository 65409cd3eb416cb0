package lantern.lab.dev.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.lab.bench.history.Transcript;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.ReplicaProcess;

/** Well-behaved clients of a real cluster, and the history that judges what they saw. */
final class Traffic implements AutoCloseable {
  /** Enough to touch every lane, almost always. */
  private static final int TOPICS_PER_HOME = 32;

  private static final int VIOLATIONS_SHOWN = 10;

  final Transcript history = new Transcript();

  /** Each topic's last acknowledged number. */
  final Map<String, Long> heads = new ConcurrentHashMap<>();

  final HttpClient http;
  final Supplier<Optional<String>> token;

  private final DevCluster cluster;
  private final String board;
  private final List<SteadyPublisher> writers = new ArrayList<>();
  private final List<SocketViewer> viewers = new ArrayList<>();
  private volatile List<ReplicaProcess> inService;

  /** Each run on one cluster needs a board of its own, since its history starts empty. */
  Traffic(
      DevCluster cluster, String board, HttpClient.Builder http, Supplier<Optional<String>> token) {
    this.cluster = cluster;
    this.board = board;
    this.http =
        http.version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).build();
    this.token = token;
    this.inService = cluster.replicas();
  }

  /** Publishes to each of a home's topics through another region, or its own, until closed. */
  void publish(Region home, Region through) {
    writers.add(
        new SteadyPublisher(this, "w" + writers.size(), topics(home), () -> anyIn(through)));
  }

  /** Reads all topics of these homes, on some replica of a region. */
  SocketViewer watch(List<Region> homes, Region from, SocketViewer.Start start) {
    var topics = homes.stream().flatMap(home -> topics(home).stream()).toList();
    viewers.add(new SocketViewer(this, from + " viewer " + viewers.size(), topics, from, start));
    return viewers.getLast();
  }

  /** Tells the load balancers of replicas that were added or removed. */
  void rebalance() {
    inService = cluster.replicas();
  }

  void useOnly(List<ReplicaProcess> processes) {
    inService = processes;
  }

  /** As a load balancer would choose, before it has noticed that a replica is down. */
  ReplicaProcess anyIn(Region region) {
    var replicas = inService.stream().filter(r -> r.region().equals(region)).toList();
    return replicas.get(ThreadLocalRandom.current().nextInt(replicas.size()));
  }

  /** Waits until every writer has had new events acknowledged, and every viewer has them. */
  void awaitProgress() {
    var marks = writers.stream().map(SteadyPublisher::acknowledged).toList();
    for (int i = 0; i < writers.size(); i++) {
      var writer = writers.get(i);
      long wanted = marks.get(i) + 3 * TOPICS_PER_HOME;
      Await.until(() -> "acknowledgements for " + writer, () -> writer.acknowledged() >= wanted);
    }
    var due = Map.copyOf(heads);
    for (var viewer : viewers) Await.until(() -> "events at " + viewer, () -> viewer.has(due));
  }

  /** Takes the attempts that have failed since the last call. Each was retried. */
  List<SteadyPublisher.Setback> takeSetbacks() {
    return writers.stream().flatMap(writer -> writer.takeSetbacks().stream()).toList();
  }

  long acknowledged() {
    return writers.stream().mapToLong(SteadyPublisher::acknowledged).sum();
  }

  long delivered() {
    return viewers.stream().mapToLong(SocketViewer::received).sum();
  }

  /** Stops publishing, lets the viewers catch up, and fails on any broken promise. */
  void judge() {
    awaitProgress();
    writers.forEach(SteadyPublisher::finish);
    Await.until(() -> "the viewers to catch up: " + violations(), history::caughtUp);
    assertEquals(List.of(), violations());
    for (var viewer : viewers) assertEquals(List.of(), viewer.errors(), viewer.toString());
    var crashed =
        cluster.processes().stream().filter(r -> r.state() == ReplicaProcess.State.CRASHED);
    assertEquals(List.of(), crashed.toList(), "replicas that ended by themselves");
  }

  /** As {@link #judge}, and prints the totals. */
  void judgeAloud() {
    judge();
    System.out.printf(
        "%,d events acknowledged, %,d delivered: none lost, repeated or out of order; no reset%n",
        acknowledged(), delivered());
  }

  @Override
  public void close() {
    writers.forEach(SteadyPublisher::abandon);
    viewers.forEach(SocketViewer::leave);
    http.shutdownNow();
  }

  private List<?> violations() {
    return history.violations().stream().limit(VIOLATIONS_SHOWN).toList();
  }

  private List<String> topics(Region home) {
    return IntStream.range(0, TOPICS_PER_HOME).mapToObj(n -> home + "/" + board + "/" + n).toList();
  }
}
