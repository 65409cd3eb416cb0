package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.KnownBug;
import lantern.base.access.Grant;
import lantern.base.meter.Meters;
import lantern.edge.port.wire.Newcomer;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that ask for little are not turned away for what others do, or once did. */
@Timeout(60)
class BystandersTest {
  @Test
  @KnownBug("stale-held-input")
  void requestsThatWereAnsweredTakeNoRoomFromANewViewer() throws Exception {
    try (var port = new Port(PortLimits.of(1, 96 << 20, 20_000, false), Transport.best())) {
      port.grants.put("good", Grant.EVERYTHING);
      for (int user = 0; user < 600; user++) {
        port.grants.put("user" + user, Grant.EVERYTHING);
        subscribeInOneWrite(port, "user" + user, 50);
      }

      subscribeInOneWrite(port, "good", 120);
    }
  }

  private static Caller subscribeInOneWrite(Port port, String token, int topics)
      throws IOException {
    var frames = new ByteArrayOutputStream();
    for (int i = 0; i < topics; i++) {
      String request = "{\"type\":\"subscribe\",\"topic\":\"lisbon/board/" + i + "\"}";
      frames.writeBytes(Caller.masked(0x81, request.getBytes(UTF_8)));
    }
    var viewer = port.webSocket("Authorization: Bearer " + token).write(frames.toByteArray());
    for (int i = 0; i < topics; i++) {
      String answer = viewer.event();
      assertTrue(answer.contains("'subscribed'"), token + ": " + answer);
    }
    return viewer;
  }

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
