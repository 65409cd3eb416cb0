package lantern.lab.dev.wan;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.channels.NotYetConnectedException;
import org.junit.jupiter.api.Test;

class ProxiedConnectionTest {
  /** Netty prints each exception that no handler takes. An embedded channel throws it instead. */
  @Test
  void aFailureOfTheCallToAReplicaIsNotPrinted() {
    var callee = new EmbeddedChannel(false, false, new FailsToConnect());
    var caller = new EmbeddedChannel();
    var target =
        new Bootstrap()
            .group(caller.eventLoop())
            .disableResolver()
            .channelFactory(() -> callee)
            .remoteAddress(InetAddress.getLoopbackAddress(), 1);
    var way = new Direction(caller.eventLoop(), Conditions.healthy(0), new Bottleneck(0));

    caller.pipeline().addLast(new ProxiedConnection(caller, target, way, way)).fireChannelActive();
    caller.runPendingTasks();

    assertFalse(callee.isOpen());
    callee.checkException();
  }

  private static final class FailsToConnect extends ChannelOutboundHandlerAdapter {
    @Override
    public void connect(
        ChannelHandlerContext context,
        SocketAddress to,
        SocketAddress from,
        ChannelPromise result) {
      context.pipeline().fireExceptionCaught(new NotYetConnectedException());
      result.tryFailure(new ConnectException());
    }
  }
}
