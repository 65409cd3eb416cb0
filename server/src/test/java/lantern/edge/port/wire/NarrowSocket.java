package lantern.edge.port.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** A socket that takes only as many bytes as it has been allowed, and the client at its far end. */
final class NarrowSocket extends EmbeddedChannel implements ClientWire.Shortcut {
  private final EmbeddedChannel client = new EmbeddedChannel();
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private long allowedBytes;

  void shakeHands(SslContext ours, SslContext theirs) {
    allowedBytes = Integer.MAX_VALUE;
    Tls.install(this, ours);
    client.pipeline().addLast(theirs.newHandler(client.alloc(), "localhost", 443));
    while (client.readOutbound() instanceof ByteBuf records) writeInbound(records);
    allowedBytes = 0;
  }

  void allow(int bytes) {
    allowedBytes += bytes;
  }

  /** Netty learns of room only now, though a direct write finds it at once. */
  void poll() {
    unsafe().flush();
    runPendingTasks();
  }

  /** All that the client has read, after TLS. */
  byte[] received() {
    return received.toByteArray();
  }

  @Override
  public void send(ByteBuffer bytes) {
    var taken = new byte[(int) Math.min(allowedBytes, bytes.remaining())];
    bytes.get(taken);
    allowedBytes -= taken.length;
    client.writeInbound(Unpooled.wrappedBuffer(taken));
    while (client.readInbound() instanceof ByteBuf plain) {
      received.writeBytes(ByteBufUtil.getBytes(plain));
      plain.release();
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer queue) {
    while (queue.current() instanceof ByteBuf first) {
      ByteBuffer bytes = first.nioBuffer().slice();
      send(bytes);
      queue.removeBytes(bytes.position());
      if (bytes.hasRemaining()) return;
    }
  }
}
