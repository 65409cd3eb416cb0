package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Whether the links to this process's own region lose packets. They share nothing with viewers but
 * the host's network, so they tell its losses from those of viewers' own paths. Safe on any thread.
 */
final class NearLosses {
  /** These links carry few packets, so light losses reach them only now and then. */
  private static final long LATELY_NANOS = SECONDS.toNanos(2);

  private final Map<EpollSocketChannel, AtomicLong> resent = new ConcurrentHashMap<>();
  private long lostAtNanos = System.nanoTime() - LATELY_NANOS;

  void watch(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) return;
    resent.put(socket, new AtomicLong());
    socket.closeFuture().addListener(_ -> resent.remove(socket));
  }

  synchronized boolean hasAnyLately() {
    long nowNanos = System.nanoTime();
    for (var link : resent.entrySet()) {
      try {
        long count = link.getKey().tcpInfo().totalRetrans();
        if (count > link.getValue().getAndSet(count)) lostAtNanos = nowNanos;
      } catch (ChannelException _) {
        // Its own thread has just closed it.
      }
    }
    return nowNanos - lostAtNanos < LATELY_NANOS;
  }
}
