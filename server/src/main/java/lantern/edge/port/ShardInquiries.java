package lantern.edge.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lantern.base.topic.Topics;
import lantern.edge.port.protocol.TopicNames;
import lantern.edge.port.records.ConnectionQuery;
import lantern.edge.port.records.SupportDesk;

/** Answers the admin port, by asking each shard on its own thread. */
record ShardInquiries(List<Shard> shards) implements SupportDesk {
  /** A shard looks at so many connections between two turns of delivery. */
  private static final int AT_A_TIME = 256;

  @Override
  public CompletableFuture<ConnectionQuery.Matches> connections(ConnectionQuery query) {
    var found = CompletableFuture.completedFuture(query.select(List.of()));
    for (Shard shard : shards) {
      var own = new CompletableFuture<ConnectionQuery.Matches>();
      shard.loop.execute(
          () -> {
            var ended = shard.ended.select(query);
            look(shard, shard.subscribers.all(), query, ended, own);
          });
      found = found.thenCombine(own, query::merge);
    }
    return found;
  }

  private static void look(
      Shard shard,
      List<Subscriber> left,
      ConnectionQuery query,
      ConnectionQuery.Matches before,
      CompletableFuture<ConnectionQuery.Matches> result) {
    int count = Math.min(AT_A_TIME, left.size());
    var more =
        left.subList(0, count).stream()
            .filter(it -> query.wantsUser(it.user()))
            .flatMap(it -> Stream.ofNullable(it.toRecord(query.topic(), null)))
            .filter(it -> query.wants(it.session()))
            .toList();
    var found = query.merge(before, query.select(more));
    if (count == left.size()) result.complete(found);
    else
      shard.loop.schedule(
          () -> look(shard, left.subList(count, left.size()), query, found, result),
          0,
          NANOSECONDS);
  }

  @Override
  public TopicNames names() {
    return shards.getFirst().names;
  }

  @Override
  public Topics topics() {
    return shards.getFirst().parts.topics();
  }
}
