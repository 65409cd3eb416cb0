package lantern.admin;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import lantern.access.Security;
import lantern.cluster.ReplicaId;
import lantern.config.Config;
import lantern.config.Notation;
import lantern.disk.DiskReport;
import lantern.gateway.GatewayReport;
import lantern.index.IndexReport;
import lantern.meter.Meters;
import lantern.net.NetworkReport;
import lantern.remote.Departures;
import lantern.remote.GatewayService;
import lantern.remote.UpstreamReport;
import lantern.replica.Controls;
import lantern.topic.Freshness;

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
      Config config,
      ReplicaId self,
      Security security,
      Controls controls,
      Freshness freshness,
      Supplier<GatewayReport> gateway,
      Supplier<DiskReport> disk,
      Supplier<IndexReport> index,
      Supplier<NetworkReport> network,
      Supplier<List<GatewayService.Attached>> gateways,
      Supplier<List<Departures.Departed>> departedGateways,
      Supplier<CompletableFuture<UpstreamReport>> otherColumns,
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
    return start(bind, new Guard(parts.security.access(), new Routes(parts)));
  }

  static Admin start(InetSocketAddress bind, Guard guard) throws IOException {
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
