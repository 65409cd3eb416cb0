package lantern.node.server;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lantern.base.access.PeerTls;
import lantern.base.cluster.Column;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.HeapPlan;
import lantern.node.net.AddressBook;
import lantern.slices.consume.FirstSearch;
import lantern.slices.consume.Upstream;
import lantern.slices.consume.UpstreamReport;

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
      Config config, ReplicaId self, Column own, Optional<PeerTls> tls, AddressBook book) {
    if (own.count() == 1) return Optional.empty();
    var links =
        LinkThread.ofUpstream(
            config,
            self,
            tls,
            book,
            HeapPlan.ofThisReplica(),
            parts -> Upstream.ofReplica(parts, self, own, System.nanoTime()));
    return Optional.of(new OtherColumns(links));
  }

  void adopt(Config config) {
    links.adopt(config);
  }

  Upstream upstream() {
    return links.core;
  }

  CompletableFuture<UpstreamReport> report() {
    return links.ask(links.core::report);
  }

  /** See {@link FirstSearch#notReady}. */
  Optional<String> notReady(long nowNanos) {
    return search.notReady(nowNanos);
  }
}
