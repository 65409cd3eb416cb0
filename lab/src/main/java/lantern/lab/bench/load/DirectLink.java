package lantern.lab.bench.load;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bare socket on the crew's epoll. A channel and its pipeline are a dozen more objects for each
 * read to fetch from memory.
 */
final class DirectLink implements ViewerLink, EpollIoHandle {
  private static final int IPPROTO_IP = 0;
  private static final int IP_BIND_ADDRESS_NO_PORT = 24;
  private static final byte[] NOTHING = {};

  /** By edge, or the kernel would ask each socket again after its read. */
  private static final EpollIoOps INTEREST =
      EpollIoOps.EPOLLIN
          .with(EpollIoOps.EPOLLOUT)
          .with(EpollIoOps.EPOLLRDHUP)
          .with(EpollIoOps.EPOLLET);

  private final ViewerSession session;
  private final Audience crew;
  private final Socket socket = Socket.newSocketStream();
  private @Nullable IoRegistration registration;
  private byte[] unsent = NOTHING;
  private boolean connected;
  private boolean closed;

  DirectLink(ViewerSession session) {
    this.session = session;
    this.crew = session.viewer.crew;
    try {
      socket.setTcpNoDelay(true);
      if (session.backend.isLoopback()) {
        socket.setIntOpt(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
        socket.bind(crew.loopbackSource());
      }
      socket.connect(new InetSocketAddress(session.backend.host(), session.backend.port()));
      registration = crew.register(this);
      registration.submit(INTEREST);
    } catch (IOException | RuntimeException unreachable) {
      close();
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    EpollIoOps happened = ((EpollIoEvent) event).ops();
    try {
      if (!connected) {
        connected = socket.finishConnect();
        if (connected) session.connected();
      }
      if (unsent.length > 0) write(NOTHING);
      // After a hang-up or an error no other edge comes, so then even a short read is not the last.
      boolean ending =
          happened.contains(EpollIoOps.EPOLLRDHUP) || happened.contains(EpollIoOps.EPOLLERR);
      if (ending || happened.contains(EpollIoOps.EPOLLIN)) read(ending);
    } catch (IOException | RuntimeException broken) {
      close();
    }
  }

  private void read(boolean toTheEnd) throws IOException {
    ByteBuffer buffer = crew.socketBuffer;
    while (!closed) {
      int length = socket.recv(buffer, 0, buffer.capacity());
      if (length < 0) close();
      if (length <= 0) return;
      buffer.get(0, crew.scratch, 0, length);
      session.arrived(crew.scratch, length);
      if (length < buffer.capacity() && !toTheEnd) return;
    }
  }

  @Override
  public void write(byte[] bytes) {
    byte[] all = Arrays.copyOf(unsent, unsent.length + bytes.length);
    System.arraycopy(bytes, 0, all, unsent.length, bytes.length);
    ByteBuffer buffer = crew.socketBuffer;
    int sent = 0;
    try {
      while (sent < all.length && !closed) {
        int length = Math.min(all.length - sent, buffer.capacity());
        int taken = socket.send(buffer.put(0, all, sent, length), 0, length);
        if (taken == 0) break;
        sent += taken;
      }
    } catch (IOException broken) {
      close();
    }
    unsent = sent == all.length || closed ? NOTHING : Arrays.copyOfRange(all, sent, all.length);
  }

  @Override
  public void close() {
    if (closed) return;
    closed = true;
    if (registration != null) registration.cancel();
    try {
      socket.close();
    } catch (IOException alreadyGone) {
      // Linux frees the descriptor whatever close() returns.
    }
    session.disconnected();
  }
}
