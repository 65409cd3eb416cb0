package lantern.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.access.PeerTls;
import lantern.cluster.ReplicaId;
import lantern.config.Config;
import lantern.net.PeerNetwork;
import lantern.remote.GatewayService;
import lantern.topic.Topics;

/** The threads on which a replica serves gateways, so that none of that work delays consensus. */
final class GatewayThreads {
  private static final int HEAP_BYTES_PER_WATCH = 1024;

  private final List<LinkThread<GatewayService>> threads = new ArrayList<>();

  GatewayThreads(
      Config config, ReplicaId self, Optional<PeerTls> tls, Topics topics, RunningReplica replica) {
    var source =
        new GatewayService.Source(
            config.topology(),
            topics,
            replica,
            replica::publish,
            replica::fitness,
            () -> attached().size());
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    long maxWatches = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WATCH / count;
    for (int i = 0; i < count; i++) {
      threads.add(
          new LinkThread<>(
              "gateways",
              config,
              self,
              tls,
              (_, wake) -> new GatewayService(source, maxWatches, wake, System.nanoTime())));
    }
    threads.forEach(LinkThread::start);
  }

  List<PeerNetwork> networks() {
    return threads.stream().map(thread -> thread.network).toList();
  }

  /** Safe on any thread. */
  List<GatewayService.Attached> attached() {
    return threads.stream().flatMap(thread -> thread.core.attached().stream()).toList();
  }

  /** Sends the answers that are owed, and closes the links. */
  void stop() {
    threads.forEach(LinkThread::stop);
  }
}
