package lantern.lab.dev.wan;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One proxied connection, until the far end is dialled. A call made across a cut link waits, and
 * leaves no trace at the far end if the caller gives up first.
 */
final class ProxiedConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int EARLY_MAX_READS = 16;

  private final Channel caller;
  private final Bootstrap target;
  private final Direction out;
  private final Direction back;
  private final Runnable dial = this::dial;

  /** Reading on while the link is cut is the only way to notice that the caller gave up. */
  private final List<byte[]> early = new ArrayList<>();

  ProxiedConnection(Channel caller, Bootstrap target, Direction out, Direction back) {
    this.caller = caller;
    this.target = target;
    this.out = out;
    this.back = back;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    out.onceWhole(dial);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    early.add(ByteBufUtil.getBytes(bytes));
    if (early.size() >= EARLY_MAX_READS) caller.config().setAutoRead(false);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    out.forget(dial);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void dial() {
    var call = target.clone().handler(new Dialling()).connect();
    call.addListener(_ -> join(call.channel(), call.isSuccess()));
  }

  private void join(Channel callee, boolean answered) {
    if (!caller.isActive()) {
      callee.close();
    } else if (!answered) {
      new Carrier(callee, caller, back).hangUp();
    } else {
      var outward = new Carrier(caller, callee, out);
      caller.pipeline().replace(this, "carrier", outward);
      callee.pipeline().addLast(new Carrier(callee, caller, back));
      early.forEach(outward::send);
    }
  }

  /** A replica that has yet to start fails the call, and Netty would print that. */
  private static final class Dialling extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  /** Carries what one socket reads to the other, over a wire. */
  private static final class Carrier extends SimpleChannelInboundHandler<ByteBuf>
      implements EmulatedLink.Ends {
    private final Channel from;
    private final Channel to;
    private final Direction direction;
    private final EmulatedLink.Flow flow;

    Carrier(Channel from, Channel to, Direction direction) {
      this.from = from;
      this.to = to;
      this.direction = direction;
      this.flow = direction.open(this);
    }

    void send(byte[] bytes) {
      flow.send(bytes);
      direction.advance();
    }

    void hangUp() {
      send(new byte[0]);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      if (bytes.isReadable()) send(ByteBufUtil.getBytes(bytes));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      hangUp();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    public void arrive(ByteBuffer bytes) {
      int length = bytes.remaining();
      to.writeAndFlush(Unpooled.wrappedBuffer(bytes)).addListener(_ -> flow.taken(length));
    }

    @Override
    public void finish() {
      to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void allowSending(boolean allowed) {
      if (from.isOpen()) from.config().setAutoRead(allowed);
    }
  }
}
