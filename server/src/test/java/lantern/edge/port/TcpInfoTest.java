package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import lantern.edge.delivery.Acks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The places are those of Linux's struct tcp_info. */
class TcpInfoTest {
  private static final Acks PROMPT = new Acks(1, 1, 0, 0, 0, 0, 0);
  private static final Acks LATE = new Acks(1, 0, 1, 0, 0, 0, 0);

  private final ByteBuffer before = ByteBuffer.allocate(TcpInfo.BYTES);
  private final ByteBuffer now = ByteBuffer.allocate(TcpInfo.BYTES);

  @Test
  void aRoundTripIsJudgedBesideTheConnectionsQuickest() {
    sentAndAcknowledged(250, 50);
    assertEquals(LATE, acks());
    now.putInt(148, 196_000);
    assertEquals(PROMPT, acks());
  }

  @Test
  void aConnectionWithPacketsInFlightMayShowAQueueButNeverRulesOneOut() {
    sentAndAcknowledged(0, 0);
    now.putInt(24, 3);
    assertEquals(Acks.SILENT, acks());
    now.putInt(68, 20_000);
    assertEquals(LATE, acks());
  }

  @Test
  void aSilentEndsResendsAreNoLosses() {
    sentAndAcknowledged(0, 600);
    now.putInt(100, 2).putInt(156, 2);
    assertEquals(Acks.SILENT, acks());
  }

  @Test
  void norAreThoseThatProvedNeedless() {
    sentAndAcknowledged(200, 200);
    now.putInt(100, 5).putInt(216, 4).putInt(156, 20);
    assertEquals(new Acks(1, 0, 0, 20, 1, 0, 0), acks());
  }

  @Test
  void aPacketThatTheHostsOwnQueueRefusedIsOne() {
    sentAndAcknowledged(200, 200);
    now.put(1, (byte) 2).putInt(144, 1000);
    assertEquals(new Acks(1, 0, 0, 1, 1, 0, 0), acks());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void linuxCountsARealConnectionWhichSaysNothingIfItStaysOnTheHost() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var dialler = new Bootstrap().group(loops).channel(EpollSocketChannel.class);
      dialler.handler(new ChannelInboundHandlerAdapter());
      var socket =
          (EpollSocketChannel) dialler.connect(listener.getLocalSocketAddress()).sync().channel();
      var reader = new TcpInfo(socket);
      assertEquals(Acks.NONE, reader.get());
      var opened = TcpInfo.read(socket);

      socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[1000])).sync();
      try (var other = listener.accept()) {
        assertEquals(1000, other.getInputStream().readNBytes(1000).length);
        other.getOutputStream().write(new byte[7]);
        var answered = TcpInfo.read(socket);
        while (answered.getLong(128) == 0) answered = TcpInfo.read(socket);

        // However long this thread was kept waiting, the other end counts as alive.
        var acks = TcpInfo.between(opened, answered.putInt(56, 0));
        assertEquals(1000, acks.sentBytes());
        assertEquals(7, acks.receivedBytes());
        assertTrue(acks.packets() > 0);
        assertEquals(Acks.NONE, reader.get());
      }
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private void sentAndAcknowledged(int sentMillisAgo, int acknowledgedMillisAgo) {
    now.putInt(44, sentMillisAgo).putInt(56, acknowledgedMillisAgo);
  }

  private Acks acks() {
    return TcpInfo.between(before, now);
  }
}
