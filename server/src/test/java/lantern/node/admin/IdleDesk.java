package lantern.node.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lantern.base.topic.Topics;
import lantern.edge.port.protocol.TopicNames;
import lantern.edge.port.records.ConnectionQuery;
import lantern.edge.port.records.SupportDesk;

/** The client port of a replica that has no client and no event. */
final class IdleDesk implements SupportDesk {
  @Override
  public CompletableFuture<ConnectionQuery.Matches> connections(ConnectionQuery query) {
    return CompletableFuture.completedFuture(query.select(List.of()));
  }

  @Override
  public TopicNames names() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Topics topics() {
    throw new UnsupportedOperationException();
  }
}
