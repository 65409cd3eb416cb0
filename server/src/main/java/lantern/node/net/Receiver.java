package lantern.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import lantern.base.peer.WireReader;

/**
 * The receiving half of a pipe: cuts the bytes into frames, each led by its length. A frame is a
 * view of the socket's buffer, and is good only until its sink returns.
 */
final class Receiver extends ByteToMessageDecoder {
  private final Consumer<Throwable> failed;
  private int maxFrameBytes;
  private Consumer<ByteBuffer> sink;

  Receiver(int maxFrameBytes, Consumer<ByteBuffer> sink, Consumer<Throwable> failed) {
    this.maxFrameBytes = maxFrameBytes;
    this.sink = sink;
    this.failed = failed;
  }

  static byte[] copyOf(ByteBuffer frame) {
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    return bytes;
  }

  /** From the next frame on. */
  void redirect(int maxFrameBytes, Consumer<ByteBuffer> sink) {
    this.maxFrameBytes = maxFrameBytes;
    this.sink = sink;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    while (context.channel().isOpen() && in.readableBytes() >= Integer.BYTES) {
      int length = in.getInt(in.readerIndex());
      if (length < 0 || length > maxFrameBytes) {
        throw new WireReader.Malformed("it is not a Lantern replica, or only one end uses TLS");
      }
      if (in.readableBytes() < Integer.BYTES + length) {
        RestingLoop.noteUnfinishedFrame(context.channel());
        return;
      }
      var frame = in.nioBuffer(in.readerIndex() + Integer.BYTES, length);
      in.skipBytes(Integer.BYTES + length);
      sink.accept(frame);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (context.channel().isOpen()) failed.accept(cause);
    context.pipeline().firstContext().close();
  }
}
