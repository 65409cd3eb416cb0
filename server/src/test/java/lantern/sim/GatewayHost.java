package lantern.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.config.Config;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Service;
import lantern.base.seal.SealDesk;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topics;
import lantern.slices.consume.Upstream;
import lantern.slices.consume.UpstreamReport;
import lantern.slices.message.Census;

/** A gateway's host. It has no disk. */
public final class GatewayHost extends Host {
  private Run process;

  GatewayHost(World world, int number, Region region) {
    super(world, number, new ReplicaId(region + "-gateway-" + number), region);
  }

  @Override
  public Program running() {
    return process;
  }

  public GatewayHost start() {
    off = false;
    if (process == null) process = new Run(this);
    return this;
  }

  /**
   * @param silently its replicas do not see their connections close
   */
  public GatewayHost kill(boolean silently) {
    if (process == null) return this;
    List.copyOf(process.ends).forEach(silently ? Wires.End::reset : Wires.End::close);
    process
        .report()
        .moves()
        .forEach((why, n) -> world.counts.merge("gateway moves: " + why, n, Long::sum));
    process.ended = true;
    process = null;
    off = silently;
    return this;
  }

  public UpstreamReport report() {
    return process.report();
  }

  /** The replica that it uses, or null. */
  public Machine upstream() {
    return process == null ? null : report().replica().map(this::find).orElse(null);
  }

  private static final class Run extends Program {
    private final Topology topology;
    private final Upstream upstream;
    private final Topics topics;
    private final Set<Region> everListed = new HashSet<>();

    Run(GatewayHost host) {
      super(host);
      topology = host.file().copy();
      topology.follow(() -> everListed.addAll(topology.regions()));
      upstream =
          Upstream.ofGateway(upstreamParts(topology), host.region, () -> Census.NONE, nowNanos());
      topics = new ServedTopics(this::nowNanos, upstream);
      wake();
    }

    UpstreamReport report() {
      return upstream.report(nowNanos());
    }

    @Override
    void adopt(Config next) {
      topology.become(next.topology(), nowNanos());
    }

    @Override
    public Topics topics() {
      return topics;
    }

    @Override
    public Freshness.Standing standing(Region home) {
      return upstream.of(home);
    }

    @Override
    Topology topology() {
      return topology;
    }

    @Override
    public boolean keeps(Region home) {
      return topology.residency().allows(host.region, home);
    }

    @Override
    boolean mayBeAskedFor(Region home) {
      return everListed.contains(home) && keeps(home);
    }

    @Override
    boolean isFenced() {
      return upstream.isFenced();
    }

    @Override
    public boolean isReady() {
      return upstream.isReady();
    }

    @Override
    void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
      upstream.publish(drafts, askedAtNanos, answer);
    }

    @Override
    public SealDesk seals() {
      return upstream.seals();
    }

    @Override
    UndatedTokens undatedTokens() {
      return upstream.undatedTokens();
    }

    @Override
    Endpoint endpoint(Service service) {
      return upstream;
    }

    @Override
    public Upstream upstream() {
      return upstream;
    }

    @Override
    long work(long nowNanos) {
      return upstream.turn(nowNanos);
    }

    @Override
    void turned() {
      judgeSlices();
    }
  }
}
