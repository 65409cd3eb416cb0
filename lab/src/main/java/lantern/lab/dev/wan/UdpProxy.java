package lantern.lab.dev.wan;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import lantern.node.net.UdpSocket;
import org.jspecify.annotations.Nullable;

/** Passes the UDP packets that reach one port to a target, over a wire. Nothing comes back. */
final class UdpProxy {
  private final EventLoop loop;
  private final Direction direction;
  private final InetSocketAddress target;
  private volatile @Nullable UdpSocket socket;
  private boolean flushIsDue;

  private UdpProxy(EventLoop loop, Direction direction, InetSocketAddress target) {
    this.loop = loop;
    this.direction = direction;
    this.target = target;
  }

  /** It lasts as long as the loop. */
  static void start(
      EventLoop loop, InetSocketAddress entrance, Direction direction, InetSocketAddress target)
      throws IOException {
    var proxy = new UdpProxy(loop, direction, target);
    proxy.socket = UdpSocket.bind(loop, entrance, proxy::enter);
  }

  private void enter(byte[] packet) {
    direction.sendPacket(packet.length, () -> leave(packet));
  }

  private void leave(byte[] packet) {
    var bound = socket;
    if (bound == null) return;
    bound.send(target, packet);
    if (flushIsDue) return;
    flushIsDue = true;
    loop.execute(
        () -> {
          flushIsDue = false;
          bound.flush();
        });
  }
}
