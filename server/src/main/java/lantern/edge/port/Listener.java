package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.System.Logger.Level;
import java.util.List;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.OpenSockets;
import lantern.edge.port.limits.Turnstile;
import lantern.edge.port.publishing.Screen;

/** Counts accepted sockets, and deals them out to the shards. */
final class Listener extends ChannelInboundHandlerAdapter {
  private static final long PAUSE_MILLIS = 20;
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 1000;

  private final List<Shard> shards;
  private final List<Shard> publishers;
  private final OpenSockets sockets;
  private final Turnstile turnstile;
  private final Screen screen;
  private final ChannelFutureListener uncount;
  private int next;

  Listener(List<Shard> shards, List<Shard> publishers, ClientAdmission admission, Screen screen) {
    this.shards = shards;
    this.publishers = publishers;
    this.sockets = admission.sockets;
    this.turnstile = admission.turnstile;
    this.screen = screen;
    this.uncount = _ -> sockets.closed();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var channel = (Channel) accepted;
    var verdict = screen.judge(channel, System.nanoTime());
    if (verdict != Screen.Verdict.NOWHERE) deal(channel, verdict);
    if (mustWait() && context.channel().config().isAutoRead()) pause(context, PAUSE_MILLIS);
  }

  private void deal(Channel channel, Screen.Verdict verdict) {
    sockets.accepted();
    channel.closeFuture().addListener(uncount);
    next = (next + 1) % shards.size();
    var pair = new Shard.Pair(shards.get(next), publishers.get(next % publishers.size()));
    Shard first = verdict == Screen.Verdict.PUBLISHERS ? pair.publishers() : pair.viewers();
    first.adopt(channel, verdict == Screen.Verdict.VIEWERS, pair);
  }

  private boolean mustWait() {
    return sockets.areAtCeiling() || turnstile.isShut(System.nanoTime());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    System.getLogger(Listener.class.getName()).log(Level.WARNING, "cannot accept: " + cause);
    pause(context, PAUSE_AFTER_FAILURE_MILLIS);
  }

  /** Leaves new clients in the kernel's backlog, where they hold none of our descriptors. */
  private void pause(ChannelHandlerContext context, long millis) {
    context.channel().config().setAutoRead(false);
    Runnable lookAgain =
        () -> {
          sockets.review();
          if (mustWait()) pause(context, PAUSE_MILLIS);
          else context.channel().config().setAutoRead(true);
        };
    context.executor().schedule(lookAgain, millis, MILLISECONDS);
  }
}
