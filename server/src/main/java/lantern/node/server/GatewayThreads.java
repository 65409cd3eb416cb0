package lantern.node.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import lantern.base.access.PeerTls;
import lantern.base.admission.InFlight;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config;
import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;
import lantern.node.net.AddressBook;
import lantern.node.net.PeerNetwork;
import lantern.slices.message.Electorate;
import lantern.slices.serve.Departures;
import lantern.slices.serve.SliceService;
import lantern.slices.serve.WatchLimit;
import lantern.storage.index.Indexes;

/**
 * The threads on which a replica serves gateways and other columns, so that none of that work
 * delays consensus.
 */
final class GatewayThreads {
  /** A topic takes 36 to 72 bytes of a watch table. */
  private static final int TOPIC_BYTES = 72;

  /** A read that waits for its turn takes some 200 bytes. */
  private static final int CHORE_BYTES = 200;

  /** Of one gateway's pages, those that have been read and wait for its link. */
  private static final int MAX_PAGE_BYTES = 8 << 20;

  private static final int MIN_PAGE_BYTES = 64 << 10;

  private final HeapPlan plan = HeapPlan.ofThisReplica();
  private volatile long pageBudgetBytes = pageBudgetBytes(plan, 1);

  private final List<LinkThread<SliceService>> threads = new ArrayList<>();
  private boolean hasConsumersOfAll;

  GatewayThreads(
      Config config,
      ReplicaId self,
      Optional<PeerTls> tls,
      Indexes indexes,
      RunningReplica replica,
      InFlight publishBytes) {
    // Each thread reads every batch, so more of them cost more when all is calm.
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    var watches = new WatchLimit(plan.bytes(Budget.WATCHED_TOPICS) / TOPIC_BYTES);
    var publisher = publishBytes.bound(replica);
    Function<Topology, SliceService.Source> source =
        topology ->
            new SliceService.Source(
                topology,
                topology.regionOf(self),
                indexes::applied,
                () -> indexes.packedReader(() -> pageBudgetBytes),
                watches,
                plan.bytes(Budget.SERVED_READS) / 4 / CHORE_BYTES / count,
                replica,
                publisher::publish,
                replica::canPublish,
                replica::fitness,
                () ->
                    new Electorate(
                        topology.neighbours(self).size() + 1, replica.voters(), replica.epoch()),
                replica::serves,
                this::countConsumers,
                isAny -> noteConsumersOfAll(isAny, replica),
                replica::dispute,
                replica.seals(),
                replica.undatedTokens());
    for (int i = 0; i < count; i++) {
      threads.add(
          new LinkThread<>(
              "gateways",
              config,
              self,
              tls,
              AddressBook.none(),
              (topology, _, wake) ->
                  new SliceService(
                      source.apply(topology),
                      replica.tempo().metronome(),
                      wake,
                      System.nanoTime())));
    }
    threads.forEach(thread -> indexes.whenApplied(thread.core::noteApplied));
    threads.forEach(LinkThread::start);
  }

  void adopt(Config config) {
    threads.forEach(thread -> thread.adopt(config));
  }

  List<PeerNetwork> networks() {
    return threads.stream().map(thread -> thread.network).toList();
  }

  /** Safe on any thread. */
  List<SliceService.Attached> gateways() {
    return consumers().stream().filter(one -> !one.consumer().isReplica()).toList();
  }

  /** Safe on any thread. */
  List<Departures.Departed> departed() {
    return threads.stream()
        .flatMap(thread -> thread.core.departures().recent(System.nanoTime()).stream())
        .toList();
  }

  /** Sends the answers that are owed, and closes the links. */
  void stop() {
    threads.forEach(LinkThread::stop);
  }

  private List<SliceService.Attached> consumers() {
    return threads.stream().flatMap(thread -> thread.core.attached().stream()).toList();
  }

  /** Each thread asks as it reports, so this is also when the budget for pages is shared anew. */
  private List<SliceService.Attached> countConsumers() {
    var consumers = consumers();
    pageBudgetBytes = pageBudgetBytes(plan, consumers.size());
    return consumers;
  }

  /** All consumers together get what their waiting reads leave of the budget. */
  static long pageBudgetBytes(HeapPlan plan, int consumers) {
    return Math.clamp(
        plan.bytes(Budget.SERVED_READS) * 3 / 4 / Math.max(1, consumers),
        MIN_PAGE_BYTES,
        MAX_PAGE_BYTES);
  }

  private synchronized void noteConsumersOfAll(boolean isAny, RunningReplica replica) {
    if (hasConsumersOfAll != isAny) replica.noteOldGateways(isAny);
    hasConsumersOfAll = isAny;
  }
}
