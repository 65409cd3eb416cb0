package lantern.edge.port;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.KnownBug;
import lantern.base.meter.Meters;
import lantern.edge.port.wire.Newcomer;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that ask for little are not turned away for what others do. */
@Timeout(60)
class BystandersTest {
  @Test
  @KnownBug("turnstile-bystander")
  void aProjectWithAFiftiethOfTheNewSocketsIsLetIn() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    var accepted = new LinkedBlockingQueue<Channel>();
    var loops = new MultiThreadIoEventLoopGroup(1, Transport.EPOLL.forSubscribers());
    try {
      var listener = Transport.EPOLL.newListener();
      listener
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object channel) {
                  accepted.add((Channel) channel);
                }
              });
      loops.register(listener).sync();
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).sync();
      var admission = new Admission(Port.ROOMY, () -> true, new Meters());
      var screen = new Screen(admission, Port.TOPOLOGY.regions());
      long nowNanos = System.nanoTime();
      admission.turnstile.noteCrowd(nowNanos);
      while (!admission.turnstile.isSpent(nowNanos))
        admission.turnstile.charge(Turnstile.Toll.SERVED, nowNanos);
      var scratch = ByteBuffer.allocateDirect(999);

      for (int i = 1; i <= 1000; i++) {
        String project = i % 50 == 0 ? "quiet" : "flood";
        try (var caller = new Caller(new Socket(), listener.localAddress())) {
          caller.post("{'topic':'lisbon/" + project + "/a','data':1}");
          Channel channel = accepted.take();
          Port.await(() -> Newcomer.peek(channel, scratch).endsWith("}"));
          if (screen.judge(channel, nowNanos) != Screen.Verdict.NOWHERE) Newcomer.close(channel);
          else assertEquals("flood", project, "the project that is turned away");
        }
      }
    } finally {
      loops.shutdownGracefully(0, 0, SECONDS).sync();
    }
  }
}
