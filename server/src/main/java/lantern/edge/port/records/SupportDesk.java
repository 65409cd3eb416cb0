package lantern.edge.port.records;

import java.util.concurrent.CompletableFuture;
import lantern.base.topic.Topics;
import lantern.edge.port.protocol.TopicNames;

/** What the admin port may ask of the client port. Safe on any thread but the client port's own. */
public interface SupportDesk {
  CompletableFuture<ConnectionQuery.Matches> connections(ConnectionQuery query);

  TopicNames names();

  Topics topics();
}
