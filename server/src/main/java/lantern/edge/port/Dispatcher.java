package lantern.edge.port;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lantern.edge.port.wire.ClientWire;
import lantern.edge.port.wire.Tls;

/**
 * Moves a connection to a publishers' shard at its first POST. Among subscribers, each publish
 * would wait behind every socket of a storm, and so delay its readers in all regions. A proxy may
 * later pass a viewer over that connection, and it then moves back.
 */
final class Dispatcher extends ChannelInboundHandlerAdapter {
  private final Shard destination;

  /** Gives the connection its handlers there. */
  private final Consumer<Channel> settle;

  /** What has been read while the connection is on its way. */
  private final List<Object> held = new ArrayList<>();

  private boolean isMoving;
  private boolean isInputOver;
  private int usualReadsPerPoll;

  private Dispatcher(Shard destination, Consumer<Channel> settle) {
    this.destination = destination;
    this.settle = settle;
  }

  static Dispatcher forNewcomer(Shard.Pair shards) {
    return new Dispatcher(
        shards.publishers(), channel -> shards.publishers().serve(channel, shards));
  }

  /** The port has no use for any other method that begins so. */
  static boolean beginsPost(ByteBuf request) {
    return request.isReadable() && request.getByte(request.readerIndex()) == 'P';
  }

  /** Not while its thread owes it output, holds it back, or is still taking it in. */
  static boolean canMove(ClientWire wire) {
    return wire.isEmpty()
        && !wire.isBlocked()
        && wire.channel().config().isAutoRead()
        && wire.channel().pipeline().get(Dispatcher.class) == null;
  }

  static void moveNow(Channel channel, Shard destination, Consumer<Channel> settle) {
    var dispatcher = new Dispatcher(destination, settle);
    channel.pipeline().addLast(dispatcher);
    dispatcher.move(requireNonNull(channel.pipeline().context(dispatcher)));
  }

  /**
   * No budget counts what is held, so all but the first small read stays in the kernel. The
   * publishers' thread may be far behind this one.
   */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    usualReadsPerPoll = reads(context).maxMessagesPerRead();
    reads(context).maxMessagesPerRead(1);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    reads(context).maxMessagesPerRead(usualReadsPerPoll);
  }

  private static MaxMessagesRecvByteBufAllocator reads(ChannelHandlerContext context) {
    return context.channel().config().getRecvByteBufAllocator();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    if (isMoving) {
      held.add(bytes);
    } else if (beginsPost(bytes)) {
      held.add(bytes);
      move(context);
    } else {
      context.fireChannelRead(bytes);
      context.pipeline().remove(this);
    }
  }

  /** The end of its input follows what is held. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!isMoving) context.fireUserEventTriggered(event);
    else isInputOver |= event instanceof ChannelInputShutdownEvent;
  }

  /** Between loops, no handler after this one is there to take it. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!isMoving) context.fireExceptionCaught(cause);
    else context.close();
  }

  private void move(ChannelHandlerContext context) {
    isMoving = true;
    Channel channel = context.channel();
    if (channel.pipeline().get(Tls.class) instanceof Tls tls) tls.pause();
    channel
        .deregister()
        .addListener(
            _ -> {
              HttpConnection.uninstall(channel);
              destination.loop.register(channel).addListener(_ -> arrive(context));
            });
  }

  private void arrive(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      settle.accept(context.channel());
      held.forEach(context::fireChannelRead);
      context.fireChannelReadComplete();
      if (isInputOver) context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      context.pipeline().remove(this);
      if (context.pipeline().get(Tls.class) instanceof Tls tls) tls.resume();
      // Netty would have done this, had the input ended after a subscriber took over.
      if (context.channel() instanceof SocketChannel it
          && it.isInputShutdown()
          && !it.config().isAllowHalfClosure()) it.close();
    } else {
      held.forEach(ReferenceCountUtil::release);
    }
  }
}
