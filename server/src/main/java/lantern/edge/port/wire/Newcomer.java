package lantern.edge.port.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;

/**
 * What the kernel knows of a socket that has been accepted and not yet set up, which is far less
 * work than reading from it would be. Only Linux tells; elsewhere nothing is known.
 *
 * @param hasLeft the client has closed its end, whatever it sent first
 * @param waitedNanos how long ago its last bytes came
 */
public record Newcomer(boolean hasLeft, long waitedNanos) {
  private static final int TCP_ESTABLISHED = 1;

  public static Newcomer of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel epoll)) return new Newcomer(false, 0);
    var info = epoll.tcpInfo();
    return new Newcomer(info.state() != TCP_ESTABLISHED, MILLISECONDS.toNanos(info.lastDataRecv()));
  }

  /** As many of its first bytes as have come and fit the direct buffer. They stay unread. */
  public static String peek(Channel channel, ByteBuffer scratch) {
    if (!(Transport.socketOf(channel) instanceof DirectSocket socket)) return "";
    byte[] bytes = new byte[socket.receive(scratch.clear(), true)];
    scratch.get(bytes);
    return new String(bytes, ISO_8859_1);
  }

  /**
   * Its bytes are read first, since closing would otherwise reset it, and could wipe the answer.
   */
  public static void answer(Channel channel, byte[] answer, ByteBuffer scratch) {
    if (Transport.socketOf(channel) instanceof DirectSocket socket) {
      socket.receive(scratch.clear(), false);
      socket.send(scratch.clear().put(answer).flip());
    }
  }

  public static void close(Channel channel) {
    channel.unsafe().closeForcibly();
  }
}
