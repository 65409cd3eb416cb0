package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class UdpSocketTest {
  @Test
  void theGrantedBufferIsNotCountedTwice() throws IOException {
    var loops = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
    try (var plain = DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)) {
      var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      var socket = UdpSocket.bind(loops.next(), anyPort, _ -> {});

      plain.setOption(StandardSocketOptions.SO_SNDBUF, 4 << 20);
      assertEquals(
          plain.getOption(StandardSocketOptions.SO_RCVBUF),
          socket.grantedBytes(ChannelOption.SO_RCVBUF));
      assertEquals(
          plain.getOption(StandardSocketOptions.SO_SNDBUF),
          socket.grantedBytes(ChannelOption.SO_SNDBUF));
    } finally {
      loops.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void aReaderThatWasAwayLearnsForHowLongAndThatPacketsWereDropped() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
    var isBack = new CompletableFuture<Void>();
    try (var sender = DatagramChannel.open()) {
      var loop = loops.next();
      var socket = new AtomicReference<UdpSocket>();
      var unreadNanos = new CompletableFuture<Long>();
      socket.set(
          UdpSocket.bind(
              loop,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              _ -> unreadNanos.complete(socket.get().unreadNanos(System.nanoTime()))));
      assertEquals(0, loop.submit(socket.get()::overflows).get());
      var isAway = new CompletableFuture<Void>();
      loop.execute(
          () -> {
            isAway.complete(null);
            isBack.join();
          });
      isAway.join();

      long fromNanos = System.nanoTime();
      for (int i = 0; i < 2000; i++) sender.send(ByteBuffer.allocate(8000), socket.get().address());
      long awayNanos = System.nanoTime() - fromNanos;
      isBack.complete(null);

      assertTrue(unreadNanos.get() >= awayNanos);
      assertEquals(Epoll.isAvailable(), loop.submit(socket.get()::overflows).get() > 0);
    } finally {
      isBack.complete(null);
      loops.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }
  }
}
