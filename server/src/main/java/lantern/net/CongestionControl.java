package lantern.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how TCP sends on one connection, as far as the kernel allows. CUBIC is the usual choice:
 * BBR paces bursts and shrinks its window every 10 s, and each time entries wait an extra round
 * trip. But BBR shrugs off a stray loss, and CUBIC inherits the window that it opened. So a link in
 * a hurry borrows it, unless so much is lost that the link is really full.
 */
final class CongestionControl {
  private static final System.Logger LOG = System.getLogger(CongestionControl.class.getName());
  private static final String CUBIC = "cubic";
  private static final String BBR = "bbr";
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  private static final long COUNT_EVERY_NANOS = MILLISECONDS.toNanos(500);
  private static final long FULL_FOR_NANOS = SECONDS.toNanos(4);

  // In one count, stray losses are at most this many packets and this share of those sent.
  private static final int STRAY_PACKETS = 2;
  private static final double STRAY_SHARE = 0.01;

  private static final Set<String> WARNED_OF = ConcurrentHashMap.newKeySet();

  private final EpollSocketChannel channel;
  private String inUse = "";
  private boolean hurried;
  private long countedAtNanos = System.nanoTime();
  private long fullUntilNanos = countedAtNanos;
  private long countedSentBytes;
  private long countedRetransmits;

  private CongestionControl(EpollSocketChannel channel) {
    this.channel = channel;
    use(CUBIC);
  }

  /** Call it once connected, since a route may choose too. Null where there is no such choice. */
  static @Nullable CongestionControl of(Channel channel) {
    return channel instanceof EpollSocketChannel epoll ? new CongestionControl(epoll) : null;
  }

  /**
   * @param sentBytes since the connection was opened
   */
  void review(boolean hurry, long sentBytes) {
    long nowNanos = System.nanoTime();
    boolean isDue = hurry != hurried || nowNanos - countedAtNanos >= COUNT_EVERY_NANOS;
    if (!isDue || !channel.isOpen()) return;
    var tcp = channel.tcpInfo();
    long packets = (sentBytes - countedSentBytes) / Math.max(1, tcp.sndMss());
    long lost = tcp.totalRetrans() - countedRetransmits + tcp.lost();
    if (lost > STRAY_PACKETS + STRAY_SHARE * packets) fullUntilNanos = nowNanos + FULL_FOR_NANOS;
    hurried = hurry;
    countedAtNanos = nowNanos;
    countedSentBytes = sentBytes;
    countedRetransmits = tcp.totalRetrans();
    use(hurry && nowNanos >= fullUntilNanos ? BBR : CUBIC);
  }

  private void use(String name) {
    if (name.equals(inUse) || !channel.isOpen()) return;
    inUse = name;
    var option =
        new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length());
    try {
      channel.config().setOption(option, ByteBuffer.wrap(name.getBytes(US_ASCII)));
    } catch (ChannelException e) {
      if (!WARNED_OF.add(name)) return;
      LOG.log(
          System.Logger.Level.WARNING,
          "long links may be slower: add {0} to net.ipv4.tcp_allowed_congestion_control",
          name);
    }
  }
}
