package lantern.edge.port;

import lantern.edge.port.protocol.Exchange;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.publishing.Publishes;
import org.jspecify.annotations.Nullable;

/**
 * All that a request in hand knows of its HTTP connection. A request can outlive that by seconds,
 * and no budget counts a socket that has closed, so this lets go of it.
 */
final class Requester implements Publishes.Asker {
  private @Nullable HttpConnection connection;

  Requester(HttpConnection connection) {
    this.connection = connection;
  }

  void noteClosed() {
    connection = null;
  }

  boolean isClosed() {
    return connection == null;
  }

  void close() {
    if (connection != null) connection.wire.channel().close();
  }

  @Override
  public boolean hasLeft() {
    return connection == null || connection.hasLeft();
  }

  @Override
  public boolean isStale() {
    return connection != null && connection.isStale();
  }

  @Override
  public void answer(Exchange exchange, HttpReply reply) {
    if (connection == null) exchange.answer(reply);
    else connection.answer(exchange, reply);
  }

  @Override
  public void answerNext(HttpReply reply) {
    if (connection != null) connection.answerNext(reply);
  }

  @Override
  public @Nullable Runnable holdReplies() {
    return connection == null ? null : connection.holdReplies();
  }
}
