package lantern.edge.port.wire;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;

/**
 * Holds back a client that asks faster than it reads the answers. Turning off Netty's automatic
 * reads is not enough: the read under way may hold thousands of requests, each far larger once
 * decoded, and a decoder that yields nothing asks for more. So decoders stop while this is shut.
 */
public final class Valve {
  @ChannelHandler.Sharable
  private static final class NoReads extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {}
  }

  private static final ChannelHandler NO_READS = new NoReads();

  private final Channel channel;
  private boolean shut;
  private boolean paused;

  Valve(Channel channel) {
    this.channel = channel;
  }

  public boolean isShut() {
    return shut || paused;
  }

  public void shut() {
    set(true, paused);
  }

  public void open() {
    set(false, paused);
  }

  /** Keeps it shut until {@link #unpause}, whoever opens it meanwhile. */
  public void pause() {
    set(shut, true);
  }

  public void unpause() {
    set(shut, false);
  }

  private void set(boolean nowShut, boolean nowPaused) {
    if (!channel.isOpen()) return;
    boolean wasShut = isShut();
    shut = nowShut;
    paused = nowPaused;
    if (isShut() == wasShut) return;
    if (isShut()) {
      channel.config().setAutoRead(false);
      channel.pipeline().addFirst(NO_READS);
    } else {
      channel.pipeline().remove(NO_READS);
      // Later, since the caller may be in the middle of a reply or a turn.
      channel.eventLoop().execute(this::resume);
    }
  }

  /** What the decoder holds comes first, and may shut the valve again. */
  private void resume() {
    // Netty no longer polls a socket whose input has ended, and closes it if asked to read.
    if (!channel.isOpen() || (channel instanceof DuplexChannel it && it.isInputShutdown())) return;
    var pipeline = channel.pipeline();
    var tls = pipeline.context(SslHandler.class);
    // What a connection holds is measured as a read completes, and decoding can multiply it.
    (tls == null ? pipeline : tls).fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
    if (isShut()) return;
    channel.config().setAutoRead(true);
    if (tls != null && tls.handler() instanceof Tls handler) handler.retryHeldRecord();
  }
}
