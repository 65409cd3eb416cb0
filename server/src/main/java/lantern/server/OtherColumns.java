package lantern.server;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lantern.access.PeerTls;
import lantern.cluster.Column;
import lantern.cluster.ReplicaId;
import lantern.config.Config;
import lantern.remote.FirstSearch;
import lantern.remote.RoutedTopics;
import lantern.remote.Upstream;
import lantern.remote.UpstreamReport;
import lantern.topic.Freshness;
import lantern.topic.Topics;

/** The thread on which a replica takes slices of the lanes that other columns keep. */
final class OtherColumns {
  private final LinkThread<Upstream> links;
  private final FirstSearch search;

  private OtherColumns(LinkThread<Upstream> links) {
    this.links = links;
    this.search = new FirstSearch(links.core);
    links.start();
  }

  /** Empty in a region of one column. */
  static Optional<OtherColumns> start(
      Config config, ReplicaId self, Column own, Optional<PeerTls> tls) {
    if (own.count() == 1) return Optional.empty();
    var links =
        LinkThread.ofUpstream(
            config, self, tls, parts -> Upstream.ofReplica(parts, self, own, System.nanoTime()));
    return Optional.of(new OtherColumns(links));
  }

  RoutedTopics beside(Topics kept, Freshness keptFreshness) {
    return new RoutedTopics(kept, keptFreshness, links.core);
  }

  CompletableFuture<UpstreamReport> report() {
    return links.ask(links.core::report);
  }

  /** See {@link FirstSearch#notReady}. */
  Optional<String> notReady(long nowNanos) {
    return search.notReady(nowNanos);
  }
}
