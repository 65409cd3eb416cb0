package lantern.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import org.junit.jupiter.api.Test;

class UdpSocketTest {
  @Test
  void theGrantedBufferIsNotCountedTwice() throws IOException {
    var loops = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
    try (var plain = DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)) {
      var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      var socket = UdpSocket.bind(loops.next(), anyPort, _ -> {});

      assertEquals(plain.getOption(StandardSocketOptions.SO_RCVBUF), socket.grantedBufferBytes());
    } finally {
      loops.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }
  }
}
