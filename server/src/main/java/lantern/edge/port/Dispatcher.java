package lantern.edge.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import lantern.edge.port.wire.Tls;

/**
 * Moves a connection that opens with a POST to a publishers' shard. Among subscribers, each publish
 * would wait behind every socket of a storm, and so delay its readers in all regions.
 */
final class Dispatcher extends ChannelInboundHandlerAdapter {
  private final Shard publishers;

  /** What has been read while the connection is on its way. */
  private final List<Object> held = new ArrayList<>();

  private boolean isInputOver;
  private int usualReadsPerPoll;

  Dispatcher(Shard publishers) {
    this.publishers = publishers;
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
    if (!held.isEmpty()) {
      held.add(bytes);
    } else if (bytes.isReadable() && bytes.getByte(bytes.readerIndex()) == 'P') {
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
    if (held.isEmpty()) context.fireUserEventTriggered(event);
    else isInputOver |= event instanceof ChannelInputShutdownEvent;
  }

  /** Between loops, no handler after this one is there to take it. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (held.isEmpty()) context.fireExceptionCaught(cause);
    else context.close();
  }

  private void move(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (channel.pipeline().get(Tls.class) instanceof Tls tls) tls.pause();
    channel
        .deregister()
        .addListener(
            _ -> {
              HttpConnection.uninstall(channel);
              publishers.loop.register(channel).addListener(_ -> arrive(context));
            });
  }

  private void arrive(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      publishers.serve(context.channel());
      held.forEach(context::fireChannelRead);
      context.fireChannelReadComplete();
      if (isInputOver) context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      context.pipeline().remove(this);
      if (context.pipeline().get(Tls.class) instanceof Tls tls) tls.resume();
    } else {
      held.forEach(ReferenceCountUtil::release);
    }
  }
}
