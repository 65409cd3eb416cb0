package lantern.node.admin;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import lantern.base.access.Security;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.LiveConfig;
import lantern.base.config.Notation;
import lantern.base.meter.Meters;
import lantern.base.topic.Freshness;
import lantern.edge.port.PortReport;
import lantern.edge.port.records.SupportDesk;
import lantern.node.net.NetworkReport;
import lantern.node.replica.Controls;
import lantern.slices.consume.UpstreamReport;
import lantern.slices.serve.Departures;
import lantern.slices.serve.SliceService;
import lantern.storage.disk.DiskReport;
import lantern.storage.index.IndexReport;

/** An admin port. It shares no thread with clients, so it answers during a storm. */
public final class Admin implements AutoCloseable {
  static {
    // The JDK's server takes its limits only this way.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  /** The replica to report on. The suppliers are called on the admin port's threads. */
  public record Parts(
      LiveConfig config,
      ReplicaId self,
      Security security,
      Guard.Revoked revoked,
      Controls controls,
      Freshness freshness,
      Supplier<PortReport> gateway,
      Supplier<DiskReport> disk,
      Supplier<IndexReport> index,
      Supplier<NetworkReport> network,
      Supplier<List<SliceService.Attached>> gateways,
      Supplier<List<Departures.Departed>> departedGateways,
      Supplier<CompletableFuture<UpstreamReport>> otherColumns,
      SupportDesk desk,
      Meters meters) {}

  private final HttpServer server;
  private final Guard guard;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("admin").factory());

  private Admin(HttpServer server, Guard guard) {
    this.server = server;
    this.guard = guard;
    server.createContext("/", guard);
    server.setExecutor(threads);
    server.start();
  }

  public static Admin start(InetSocketAddress bind, Parts parts) throws IOException {
    return start(bind, new Guard(parts.security.access(), parts.revoked, new Routes(parts)));
  }

  public static Admin start(InetSocketAddress bind, Guard guard) throws IOException {
    try {
      return new Admin(HttpServer.create(bind, 0), guard);
    } catch (IOException e) {
      throw new BindException(
          "cannot listen on the admin address %s: %s"
              .formatted(Notation.hostAndPort(bind), e.getMessage()));
    }
  }

  public InetSocketAddress address() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
    guard.router().close();
  }
}
