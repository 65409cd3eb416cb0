package lantern.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.handler.codec.quic.EpollQuicUtils;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicChannelOption;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import java.io.File;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import lantern.config.Config;
import lantern.net.CarrierBench.Carrier;

/**
 * QUIC datagrams on one connection, with a first window of 2,000 packets. It reads a self-signed
 * {@code cert.pem} and its {@code key.pem} from the working folder.
 */
final class QuicCarrier {
  private QuicCarrier() {}

  static Carrier open(String control, Config config, boolean dials, Consumer<byte[]> arrived)
      throws Exception {
    var loop = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler()).next();
    var listed = config.replica(Loopback.B).peer();
    var server = new InetSocketAddress(listed.getHostString(), listed.getPort());
    var connection = new AtomicReference<Channel>();
    var reader =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          public boolean isSharable() {
            return true;
          }

          @Override
          public void channelActive(ChannelHandlerContext context) {
            connection.set(context.channel());
          }

          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf datagram) {
            arrived.accept(ByteBufUtil.getBytes(datagram));
          }
        };
    var runs = EpollQuicUtils.newSegmentedAllocator(40);
    if (dials) {
      var tls =
          QuicSslContextBuilder.forClient()
              .trustManager(new File("cert.pem"))
              .applicationProtocols("lantern");
      var codec =
          tuned(new QuicClientCodecBuilder(), control)
              .sslEngineProvider(quic -> tls.build().newEngine(quic.alloc(), "lantern", 0))
              .build();
      QuicChannel.newBootstrap(bind(loop, codec, new InetSocketAddress(0)))
          .option(QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR, runs)
          .handler(reader)
          .remoteAddress(server)
          .connect()
          .get();
    } else {
      var tls =
          QuicSslContextBuilder.forServer(new File("key.pem"), null, new File("cert.pem"))
              .applicationProtocols("lantern");
      var codec =
          tuned(new QuicServerCodecBuilder(), control)
              .sslContext(tls.build())
              .handler(reader)
              .streamHandler(new ChannelInboundHandlerAdapter())
              .build();
      bind(loop, codec, server);
    }
    return new Carrier(
        loop,
        datagram -> {
          if (connection.get() instanceof Channel open)
            open.write(open.alloc().directBuffer(datagram.length).writeBytes(datagram));
        },
        () -> {
          if (connection.get() instanceof Channel open) open.flush();
        });
  }

  private static <B extends QuicCodecBuilder<B>> B tuned(B builder, String control) {
    return builder
        .congestionControlAlgorithm(
            QuicCongestionControlAlgorithm.valueOf(control.toUpperCase(Locale.ROOT)))
        .initialCongestionWindowPackets(2000)
        .hystart(false)
        .maxIdleTimeout(120, SECONDS)
        .maxSendUdpPayloadSize(1400)
        .maxRecvUdpPayloadSize(1400)
        .datagram(3000, 3000);
  }

  private static Channel bind(EventLoop loop, ChannelHandler codec, InetSocketAddress address) {
    return new Bootstrap()
        .group(loop)
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.SO_RCVBUF, 4 << 20)
        .option(ChannelOption.SO_SNDBUF, 4 << 20)
        .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, 1500)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(32 * 1500))
        .handler(codec)
        .bind(address)
        .syncUninterruptibly()
        .channel();
  }
}
