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
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.base.access.Verdict;
import lantern.base.meter.Meters;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.Turnstile;
import lantern.edge.port.publishing.Screen;
import lantern.edge.port.wire.Newcomer;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that ask for little are not turned away for what others do. */
@Timeout(60)
class BystandersTest {
  @Test
  void aProjectWithAFiftiethOfTheNewSocketsIsLetIn() throws Exception {
    onlyTheFloodIsTurnedAway(Access.OFF, "flood");
  }

  @Test
  void alsoIfTheFloodHasNoTokenAndNamesThatProject() throws Exception {
    var access =
        new Access() {
          @Override
          public boolean isOn() {
            return true;
          }

          @Override
          public Verdict verify(String token) {
            throw new AssertionError("the accepting thread checks no signature");
          }

          @Override
          public Optional<Grant> recall(String token) {
            return token.equals("quiet") ? Optional.of(Grant.EVERYTHING) : Optional.empty();
          }
        };
    onlyTheFloodIsTurnedAway(access, "quiet");
  }

  private static void onlyTheFloodIsTurnedAway(Access access, String namedByTheFlood)
      throws Exception {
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
      var admission = new ClientAdmission(Port.ROOMY, () -> true, new Meters());
      var screen = new Screen(admission, access, Port.TOPOLOGY.regions());
      long nowNanos = System.nanoTime();
      admission.turnstile.noteCrowd(nowNanos);
      while (!admission.turnstile.isSpent(nowNanos))
        admission.turnstile.charge(Turnstile.Toll.SERVED, nowNanos);
      var scratch = ByteBuffer.allocateDirect(999);

      for (int i = 1; i <= 1000; i++) {
        String who = i % 50 == 0 ? "quiet" : "flood";
        String project = i % 50 == 0 ? "quiet" : namedByTheFlood;
        try (var caller = new Caller(new Socket(), listener.localAddress())) {
          caller.post(
              "{'topic':'lisbon/" + project + "/a','data':1}", "Authorization: Bearer " + who);
          Channel channel = accepted.take();
          Port.await(() -> Newcomer.peek(channel, scratch).endsWith("}"));
          if (screen.judge(channel, nowNanos) != Screen.Verdict.NOWHERE) Newcomer.close(channel);
          else assertEquals("flood", who, "the client that is turned away");
        }
      }
    } finally {
      loops.shutdownGracefully(0, 0, SECONDS).sync();
    }
  }
}
