package lantern.node.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.base.access.Origins;
import lantern.base.access.Security;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.HeapPlan;
import lantern.base.config.LiveConfig;
import lantern.base.config.PeerConfig;
import lantern.base.meter.Meters;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Freshness.Standing;
import lantern.edge.port.ClientPort;
import lantern.node.admin.GatewayAdmin;
import lantern.node.net.AddressBook;
import lantern.node.net.InForceQuestions;
import lantern.node.net.NetworkReport;
import lantern.slices.consume.FirstSearch;
import lantern.slices.consume.Upstream;
import lantern.slices.message.Census;

/** Builds a gateway: a replica's client port, over links to replicas in place of a log. */
public final class GatewayServer implements LiveConfig.Subject {
  private static final System.Logger LOG = System.getLogger(GatewayServer.class.getName());

  /**
   * A rollout stops this gateway the moment that the last one is ready, which a proxy has yet to
   * see. So it serves for this long before it drains.
   */
  private static final Duration OVERLAP = Duration.ofMillis(500);

  private final ReplicaId self;
  private final LiveConfig live;

  /** The client port's. */
  private final Topology topology;

  private final Meters meters = new Meters(HeapPlan.ofThisGateway().bytes(HeapPlan.Budget.SUPPORT));
  private final Security security;
  private final InForceQuestions questions;
  private final LinkThread<Upstream> links;
  private final FirstSearch search;
  private final ClientPort port;
  private final GatewayAdmin admin;
  private volatile boolean stopping;

  private GatewayServer(
      Config file, Region region, InetSocketAddress client, InetSocketAddress adminAddress)
      throws IOException, InterruptedException {
    var peers =
        file.replicas().stream()
            .filter(it -> it.region().equals(region))
            .map(Config.Replica::peer)
            .toList();
    String name = GatewayName.of(adminAddress, () -> GatewayName.addressToward(peers));
    this.security = Security.open(file);
    this.self = new ReplicaId(name);
    this.questions = new InForceQuestions(file, self, security.peerTls(), AddressBook.none());
    var replicas = questions.askAtStart(file, List.of(region));
    questions.refuseOlderCluster();
    var former = ConfigRecord.inherited(file, region, replicas);
    this.live = new LiveConfig(former, file, region, Optional.empty(), replicas);
    var config = live.get();
    security.adopt(config);
    topology = config.topology();
    topology.dispute(live.disputedHomes());
    links = linksOf(config, region, name, security, this::census);
    var upstream = links.core;
    search = new FirstSearch(upstream);
    port =
        ClientPort.start(
            Binding.AS_LISTED.of(client),
            new ClientPort.Parts(
                topology,
                region,
                new ServedTopics(System::nanoTime, upstream),
                this::standing,
                upstream::publish,
                upstream.seals(),
                upstream.undatedTokens(),
                () -> notReady().isEmpty(),
                security.access(),
                security.clientTls(),
                Origins.of(config, client),
                InstantSource.system(),
                Path.of(System.getProperty("java.io.tmpdir"), "lantern-" + UUID.randomUUID()),
                () -> true,
                meters,
                live::isBarredByFile,
                () -> live.get().retention()),
            HeapPlan.ofThisGateway());
    port.dismissAllWhile(upstream::isFenced);
    port.yieldTo(links.network.nearLinks());
    admin =
        new GatewayAdmin(
            new GatewayAdmin.Parts(
                live,
                region,
                name,
                security,
                port::ruleOnOperator,
                upstream,
                meters,
                this::notReady,
                port::report,
                port.supportDesk(),
                links.receivedBytes::sum,
                () -> links.ask(upstream::report)));
    links.start();
    admin.listen(Binding.AS_LISTED.of(adminAddress));
  }

  /** Never returns. SIGTERM drains the gateway and ends the process with code 0. */
  public static void run(
      Supplier<Config> file, Region region, InetSocketAddress client, InetSocketAddress admin)
      throws IOException, InterruptedException {
    Server.prepareProcess();
    var config = file.get();
    var leave = new Thread(() -> Exit.halt(0), "leave");
    Runtime.getRuntime().addShutdownHook(leave);
    try {
      for (var own : List.of(client, admin))
        Binding.AS_LISTED.awaitName(own, Duration.ofSeconds(1));
    } finally {
      // It would hide the exit code of a start that fails.
      Runtime.getRuntime().removeShutdownHook(leave);
    }
    var server = new GatewayServer(config, region, client, admin);
    Runtime.getRuntime().addShutdownHook(new Thread(server::stop, "drain"));
    LOG.log(System.Logger.Level.INFO, "a gateway of {0} started", region);
    Server.reviewForEver(() -> server.review(file));
  }

  private void review(Supplier<Config> file) {
    live.review(file, this);
    topology.dispute(live.disputedHomes());
  }

  @Override
  public Standing standing(Region home) {
    return topology.isDisputed(home)
        ? new Standing(OptionalLong.empty(), false)
        : links.core.of(home);
  }

  /** It has no log. A file that lacks a voter only leaves it fewer replicas to choose from. */
  @Override
  public Set<ReplicaId> voters() {
    return Set.of();
  }

  @Override
  public boolean isRemoved(Region region) {
    return links.core.isRemoved(region);
  }

  @Override
  public void ask(Config inForce, List<Config.Replica> whom, Consumer<PeerConfig> answers) {
    questions.ask(inForce, live.digest(), whom, answers);
  }

  @Override
  public void adopt(ConfigRecord taken) {
    var next = taken.config();
    security.adopt(next);
    links.adopt(next);
    topology.become(next.topology(), System.nanoTime());
  }

  /** Starts only a gateway's links to its replicas, to put those under load. */
  public static Upstream withoutClients(Config config, Region region, String name)
      throws IOException {
    var links = linksOf(config, region, name, Security.open(config), () -> Census.NONE);
    links.start();
    return links.core;
  }

  private static LinkThread<Upstream> linksOf(
      Config config, Region region, String name, Security security, Supplier<Census> census) {
    return LinkThread.ofUpstream(
        config,
        new ReplicaId(name),
        security.peerTls(),
        AddressBook.none(),
        HeapPlan.ofThisGateway(),
        parts -> Upstream.ofGateway(parts, region, census, System.nanoTime()));
  }

  private Census census() {
    return admin.census(stopping);
  }

  private Optional<String> notReady() {
    if (stopping) return Optional.of("stopping");
    if (links.core.isFenced()) {
      return Optional.of(
          "its replicas are fenced, since their home was formed again elsewhere; give it today's config file, or stop it");
    }
    if (!links.core.isReady()) {
      var network = links.network.report();
      String suspects = network.unresolved().isEmpty() ? "" : "DNS, ";
      var strangers = network.strangers().stream().map(NetworkReport.Stranger::advice);
      return Stream.concat(strangers, network.otherReleases().stream())
          .findFirst()
          .map(advice -> "it " + advice)
          .or(
              () ->
                  Optional.of(
                      "it reaches no ready replica; check "
                          + suspects
                          + "their peer ports, and peer_tls"));
    }
    if (!security.hasKeys()) return Optional.of("it has no token keys; check auth.jwks_url");
    return search.notReady(System.nanoTime());
  }

  private void stop() {
    try {
      Thread.sleep(OVERLAP);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    stopping = true;
    links.core.sendCensus();
    port.drain(live.get().drain());
    LOG.log(System.Logger.Level.INFO, "stopped");
    // A signal would otherwise set the exit code.
    Exit.halt(0);
  }
}
