package lantern.node.admin;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.base.access.Origins;
import lantern.base.access.Security;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.LiveConfig;
import lantern.base.config.Notation;
import lantern.base.meter.Meters;
import lantern.base.meter.Usage;
import lantern.base.topic.Freshness;
import lantern.edge.port.PortReport;
import lantern.edge.port.records.SupportDesk;
import lantern.slices.consume.UpstreamReport;
import lantern.slices.message.Census;

/** A gateway's admin port: the same probes and client metrics as a replica's, and its links. */
public final class GatewayAdmin {
  /**
   * The gateway to report on.
   *
   * @param notReady why it takes no clients
   */
  public record Parts(
      LiveConfig config,
      Region region,
      String name,
      Security security,
      Guard.Revoked revoked,
      Freshness freshness,
      Meters meters,
      Supplier<Optional<String>> notReady,
      Supplier<PortReport> port,
      SupportDesk desk,
      LongSupplier receivedBytes,
      Supplier<CompletableFuture<UpstreamReport>> upstream) {}

  private final Parts parts;
  private final SupportRoutes support;
  private final long startedNanos = System.nanoTime();

  public GatewayAdmin(Parts parts) {
    this.parts = parts;
    this.support =
        new SupportRoutes(
            parts.name,
            parts.region,
            parts.security.access(),
            () ->
                Origins.of(
                    parts.config.get(), Notation.address(LoopbackName.addressIn(parts.name))),
            parts.desk,
            parts.freshness,
            parts.meters.usage);
  }

  public Admin listen(InetSocketAddress bind) throws IOException {
    return Admin.start(bind, new Guard(parts.security.access(), parts.revoked, this::route));
  }

  /** Safe on any thread. */
  public Census census(boolean stopping) {
    var clients = Reading.clients(parts.port.get());
    var meters = parts.meters.snapshot(System.nanoTime());
    var refusal = parts.config.inForce().refusal().map(LiveConfig.REFUSES::concat);
    return new Census(
        Reading.VERSION,
        parts.config.inForce().file().id(),
        uptimeMillis(),
        clients.connections(),
        clients.subscriptions(),
        clients.publishes(),
        clients.deliveries(),
        clients.resets(),
        System.currentTimeMillis(),
        stopping,
        meters.refused(),
        new Census.Warnings(
            Stream.concat(parts.security.troubles().stream(), refusal.stream()).toList(),
            Reading.inSeconds(parts.security.certificateExpiries()),
            meters.limits().stream().filter(Usage::runsShort).toList()),
        parts.config.inForce().file().machinesId());
  }

  private long uptimeMillis() {
    return Duration.ofNanos(System.nanoTime() - startedNanos).toMillis();
  }

  private Optional<AdminReply> route(String method, String path, AdminRequest request)
      throws IOException, ReplicaProbe.Stuck {
    return Optional.ofNullable(
        switch (method + " " + path) {
          case "GET /healthz" -> {
            upstream();
            yield AdminReply.text(200, "ok");
          }
          case "GET /readyz" -> AdminReply.readiness(parts.notReady.get());
          case "GET /metrics" -> metrics(upstream());
          case "GET /v1/state" -> AdminReply.json(200, state(upstream()));
          default -> support.route(method, path, request).orElse(null);
        });
  }

  private UpstreamReport upstream() throws ReplicaProbe.Stuck {
    return ReplicaProbe.await(parts.upstream.get());
  }

  private List<Reading.Lag> lags() {
    return Reading.Lag.all(parts.config.get(), parts.region, parts.freshness);
  }

  private GatewayState state(UpstreamReport upstream) {
    return new GatewayState(
        parts.name,
        parts.region.name(),
        Reading.VERSION,
        parts.config.inForce().file().id(),
        uptimeMillis(),
        parts.notReady.get().orElse(null),
        upstream.replica().map(ReplicaId::name).orElse(null),
        upstream.spares().stream().map(ReplicaId::name).toList(),
        SourceState.all(upstream),
        upstream.topics(),
        upstream.moves(),
        lags().stream()
            .map(lag -> new GatewayState.Home(lag.home().name(), lag.state(), lag.millis()))
            .toList(),
        Reading.clients(parts.port.get()));
  }

  private AdminReply metrics(UpstreamReport upstream) throws IOException {
    var out = new Exposition();
    out.identity("gateway", parts.name, parts.region, parts.notReady.get().isEmpty());
    out.config(parts.config.inForce());
    out.keys(parts.security.troubles(), parts.security.certificateExpiries());
    out.clients(parts.port.get());
    out.meters(parts.meters.snapshot(System.nanoTime()));
    out.lags(lags());
    out.sources(upstream);
    out.gauge("gateway_spares", "Replicas that are ready to take over.", upstream.spares().size());
    out.gauge("gateway_topics", "Topics that it follows.", upstream.topics());
    out.gauge("replay_reads_waiting", "Reads of old events that wait.", upstream.readsWaiting());
    out.counter("gateway_received_bytes", "Read from replicas.", parts.receivedBytes.getAsLong());
    out.counter(
        "gateway_moves", "Moves to another replica.", Exposition.by("reason", upstream.moves()));
    return out.toReply();
  }
}
