package lantern.sim;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.LiveConfig;
import lantern.base.config.PeerConfig;

/**
 * Gives each host a config file, which its process follows as a server does. It requires that no
 * file takes a voter away, and that none deletes anything before an order.
 */
public final class ConfigFiles {
  private static final long REVIEW_NANOS = Duration.ofSeconds(2).toNanos();

  private final World world;
  private final Map<Host, Supplier<Config>> files = new HashMap<>();
  private final Map<Host, LiveConfig> lives = new HashMap<>();
  private final Set<Config> ordered = new HashSet<>();

  public ConfigFiles(World world) {
    this.world = world;
  }

  public Config listing(Collection<Machine> listed, Duration retention) {
    var replicas =
        world.machines.stream()
            .filter(listed::contains)
            .map(
                it ->
                    new Config.Replica(
                        it.id, it.region, address(it, 1), address(it, 2), address(it, 3)))
            .toList();
    return new Config(
        "sim",
        retention,
        world.settings.retention().maxHold(),
        Duration.ZERO,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        List.of(),
        replicas,
        world.topology.laneCounts(),
        world.topology.layout(),
        world.topology.residency());
  }

  public void give(Host host, Supplier<Config> file) {
    files.put(host, file);
  }

  /**
   * Starts a process that is down, with this file. A replica's folder recalls what was in force.
   */
  public void start(Host host, Config file) {
    var self = Optional.of(host.id).filter(_ -> host instanceof Machine);
    var former =
        self.isPresent() && lives.containsKey(host)
            ? inForce(host).record()
            : new ConfigRecord(file, 0);
    var asked = self.isPresent() ? file.topology().regions() : List.<Region>of();
    var live = new LiveConfig(former, file, host.region, self, answers(host, asked));
    requireNoDeletion(former.config(), live.get());
    lives.put(host, live);
    give(host, () -> file);
    if (host instanceof Machine machine) {
      machine.ownFile = live.get().topology();
      machine.start();
    } else if (host instanceof GatewayHost gateway) {
      gateway.ownFile = file.topology();
      gateway.start();
    }
    var process = host.running();
    world.time.after(world.random.nextLong(REVIEW_NANOS), () -> review(process, live));
  }

  /** One round of {@code lantern config apply}. */
  public void apply(Config file) {
    ordered.add(file);
    lives.values().forEach(live -> live.apply(file.id()));
  }

  public LiveConfig.InForce inForce(Host host) {
    return lives.get(host).inForce();
  }

  private List<PeerConfig> answers(Host asker, Collection<Region> regions) {
    return world.machines.stream()
        .filter(it -> !it.equals(asker) && regions.contains(it.region) && lives.containsKey(it))
        .filter(
            it ->
                it.isUp()
                    && world.wires.path(asker, it).cuts + world.wires.path(it, asker).cuts == 0)
        .map(it -> lives.get(it).told())
        .toList();
  }

  private void review(Program process, LiveConfig live) {
    if (process.hasEnded()) return;
    process.input(() -> live.review(files.get(process.host), new Judged(process, live)));
    world.time.after(REVIEW_NANOS, () -> review(process, live));
  }

  private static void requireNoDeletion(Config from, Config to) {
    Judge.require(
        to.retention().compareTo(from.retention()) >= 0
            && to.topology().regions().containsAll(from.topology().regions()),
        "a config file deletes nothing before an order");
  }

  private static InetSocketAddress address(Machine machine, int port) {
    return InetSocketAddress.createUnresolved(machine.id.name(), port);
  }

  private final class Judged implements LiveConfig.Subject {
    private final Program process;
    private final LiveConfig live;

    Judged(Program process, LiveConfig live) {
      this.process = process;
      this.live = live;
    }

    @Override
    public Set<ReplicaId> voters() {
      return process instanceof Instance it ? it.replica.allVoters() : Set.of();
    }

    @Override
    public boolean isRemoved(Region region) {
      return process.upstream().isRemoved(region);
    }

    @Override
    public List<PeerConfig> ask(Config file, Collection<Region> regions) {
      return answers(process.host, regions);
    }

    @Override
    public void adopt(Config next) throws IOException {
      if (process instanceof Instance it) {
        if (!ordered.contains(next)) requireNoDeletion(live.get(), next);
        var voters = it.report().groups().stream().flatMap(group -> group.voters().stream());
        Judge.require(
            voters.filter(it.topology::has).allMatch(next.topology()::has),
            "a config file takes no voter away");
      }
      world.trace(process.host + " takes up " + next.topology().byRegion());
      world.count("config files taken up");
      process.adopt(next);
    }
  }
}
