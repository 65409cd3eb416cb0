package lantern.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import lantern.gateway.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The end of a connection's pipeline: a wire to answer on, one alarm, and a careful way to close.
 */
abstract class Client extends ChannelInboundHandlerAdapter {
  private static final long LINGER_SECONDS = 2;

  final Shard shard;
  final Wire wire;
  private @Nullable Future<?> alarm;

  Client(Shard shard, Wire wire) {
    this.shard = shard;
    this.wire = wire;
  }

  /** The message is released afterwards. */
  abstract void read(Object message);

  abstract void closed();

  /** About how much memory it holds with plain input that has not been dealt with. */
  abstract int inputBytes();

  /** Lets go of that input now, and tells the client to come back later. */
  abstract void shedInput();

  final int heldBytes() {
    return inputBytes() + wire.encryptedBytes();
  }

  /** Half a TLS record cannot be let go of while the connection lives. */
  final void shed() {
    shedInput();
    if (wire.encryptedBytes() > 0) wire.channel().close();
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    try {
      read(message);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (wire.channel().isActive()) shard.heldInput.measure(this);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    shard.heldInput.forget(this);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    wire.discard();
    closed();
    cancelAlarm();
    // In the middle of a handover, a subscriber follows.
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      System.getLogger(Client.class.getName()).log(Level.ERROR, "dropped a client", cause);
    }
    wire.abort();
  }

  /** Replaces the last alarm. */
  final void setAlarm(Runnable action, long delay, TimeUnit unit) {
    cancelAlarm();
    if (wire.channel().isOpen()) alarm = shard.loop.schedule(action, delay, unit);
  }

  final void cancelAlarm() {
    if (alarm != null) alarm.cancel(false);
    alarm = null;
  }

  /**
   * Ends our side once the wire is empty, and gives the client a moment to end its own. Closing
   * outright while it is still sending would reset the connection, and could wipe our last words.
   */
  final void hangUp() {
    setAlarm(wire.channel()::close, LINGER_SECONDS, SECONDS);
    wire.valve.open();
    if (wire.flush()) wire.endOutput();
    else wire.onDrained(wire::endOutput);
  }
}
