package lantern.node.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** How TCP sends on one connection, as far as the kernel lets it be chosen. */
enum CongestionControl {
  /** Between regions, where BBR's pacing, and its small window every 10 s, make entries wait. */
  CUBIC,

  /**
   * Where a stray loss all but stops CUBIC: inside a region, whose hosts drop packets and answer
   * late while they are short of time, and for datagrams where UDP is blocked.
   */
  BBR;

  private static final System.Logger LOG = System.getLogger(CongestionControl.class.getName());
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final Set<CongestionControl> WARNED_OF = ConcurrentHashMap.newKeySet();

  /** Call it once connected, since a route may choose too. */
  void useOn(Channel channel) {
    if (tryOn(channel) || !WARNED_OF.add(this)) return;
    LOG.log(
        System.Logger.Level.WARNING,
        "long links may be slower: add {0} to net.ipv4.tcp_allowed_congestion_control",
        name().toLowerCase(Locale.ROOT));
  }

  /** False if the kernel refuses. */
  boolean tryOn(Channel channel) {
    if (!(channel instanceof EpollSocketChannel) || !channel.isOpen()) return true;
    String name = name().toLowerCase(Locale.ROOT);
    var option =
        new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length());
    try {
      channel.config().setOption(option, ByteBuffer.wrap(name.getBytes(US_ASCII)));
      return true;
    } catch (ChannelException _) {
      return false;
    }
  }
}
