package lantern.edge.port.protocol;

import java.util.ArrayDeque;
import lantern.edge.port.wire.ClientWire;
import org.jspecify.annotations.Nullable;

/** Sends one connection's replies in the order of its requests, however they were answered. */
public final class ReplyQueue {
  /** Past this many requests that await their reply, no more are read. */
  private static final int MAX_PIPELINED = 128;

  /** With a reply of the size of a refusal. */
  private static final int EXCHANGE_BYTES = 512;

  private final ClientWire wire;
  private final Runnable afterLast;
  private final Runnable whenEmpty;
  private final Runnable onAnswer = this::sendAnswered;
  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(1);

  /** So many of the first exchanges' replies are with the wire, which has yet to pass them on. */
  private int written;

  private boolean isHeld;

  /** Requests are read again once no more than this many await their reply. */
  private int resumeAt = MAX_PIPELINED / 2;

  private int countedBytes;

  public ReplyQueue(ClientWire wire, Runnable afterLast, Runnable whenEmpty) {
    this.wire = wire;
    this.afterLast = afterLast;
    this.whenEmpty = whenEmpty;
    wire.onDrained(onAnswer);
  }

  public Exchange add() {
    var exchange = new Exchange(onAnswer);
    exchanges.addLast(exchange);
    if (exchanges.size() == MAX_PIPELINED) wire.valve.shut();
    return exchange;
  }

  /** Reads no further request until every reply that is owed has left. */
  public void finishFirst() {
    if (exchanges.isEmpty()) return;
    resumeAt = 0;
    wire.valve.shut();
  }

  /** Ends the connection after the replies that are owed. */
  public void takeNoMore() {
    if (exchanges.isEmpty()) afterLast.run();
    else exchanges.getLast().last = true;
  }

  public void countUntilOver(Exchange exchange, int bytes) {
    countedBytes += bytes;
    exchange.whenOver(() -> countedBytes -= bytes);
  }

  /** Pages of history, and publishes that await their answer, have limits of their own. */
  public int heldBytes() {
    return exchanges.size() * EXCHANGE_BYTES + countedBytes;
  }

  public int size() {
    return exchanges.size();
  }

  /** Sends nothing until the result is run. Null if it is being held already. */
  public @Nullable Runnable hold() {
    if (isHeld) return null;
    isHeld = true;
    return () -> {
      isHeld = false;
      sendAnswered();
    };
  }

  /** Call it once the channel has closed. Each exchange then ends as it is answered. */
  public void abandon() {
    while (exchanges.poll() instanceof Exchange exchange) exchange.abandon();
  }

  private void sendAnswered() {
    while (wire.channel().isActive()
        && !exchanges.isEmpty()
        && exchanges.getFirst().reply() != null) {
      if (written == 0 && !isHeld) writeAnswered();
      if (written == 0 || !wire.flush()) return;
      written--;
      Exchange first = exchanges.removeFirst();
      first.end();
      if (exchanges.isEmpty()) whenEmpty.run();
      if (first.last) afterLast.run();
      if (exchanges.size() <= resumeAt) {
        resumeAt = MAX_PIPELINED / 2;
        wire.valve.open();
      }
      wire.replied();
    }
  }

  /** Replies that are ready together share a write. */
  private void writeAnswered() {
    for (Exchange exchange : exchanges) {
      if (!(exchange.reply() instanceof HttpReply reply)) return;
      if (written == 0 ? !wire.hasRoomFor(reply.body()) : !wire.fitsWhole(reply.body())) return;
      reply.writeTo(wire, exchange);
      written++;
      if (exchange.last) return;
    }
  }
}
