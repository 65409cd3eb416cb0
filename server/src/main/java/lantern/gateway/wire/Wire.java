package lantern.gateway.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.socket.DuplexChannel;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The way out to one client. Bytes gather on the shard's stage, which every connection of the
 * thread shares, and leave in one write. Netty, whose queue has no bound, is handed at most one
 * stageful, so a client that stops reading holds that, and the rest of one frame if it is small.
 * The rest of a large one is in the {@link Stash}.
 */
public final class Wire {

  /** The way in, which waits for this one. */
  public final Valve valve;

  private final Channel channel;
  private final @Nullable Tls tls;
  private final Stage stage;
  private final ByteBuffer staged;

  /** Null if bytes must pass through the pipeline. */
  private final @Nullable DirectSocket socket;

  private Runnable onDrained = () -> {};

  /** What follows the stage, or the write that Netty holds. */
  private @Nullable Overflow overflow;

  private boolean blocked;
  private long drainedNanos = System.nanoTime();

  public Wire(Channel channel, Stage stage) {
    this.channel = channel;
    this.valve = new Valve(channel);
    this.tls = channel.pipeline().get(Tls.class);
    this.stage = stage;
    this.staged = stage.buffer;
    this.socket = tls == null ? Transport.socketOf(channel) : null;
  }

  public Channel channel() {
    return channel;
  }

  /** Called when a wire that was blocked has passed everything on. */
  public void onDrained(Runnable action) {
    onDrained = action;
  }

  public boolean isBlocked() {
    return blocked;
  }

  /** When a full socket last took bytes that had waited for it. */
  public long drainedNanos() {
    return drainedNanos;
  }

  public boolean hasRoom() {
    return stage.hasRoom() && overflow == null && !blocked;
  }

  /** The caller must flush before it lets another connection run. */
  public void put(byte[] bytes) {
    if (fits(bytes.length)) staged.put(bytes);
    else if (channel.isActive()) overflow().add(bytes);
  }

  public void put(int oneByte) {
    if (fits(1)) staged.put((byte) oneByte);
    else put(new byte[] {(byte) oneByte});
  }

  /** For a number that is not negative. */
  public void putDecimal(long number) {
    int digits = digits(number);
    if (!fits(digits)) {
      put(Long.toString(number).getBytes(US_ASCII));
      return;
    }
    int start = staged.position();
    long rest = number;
    for (int i = digits - 1; i >= 0; i--, rest /= 10)
      staged.put(start + i, (byte) ('0' + rest % 10));
    staged.position(start + digits);
  }

  public static int digits(long number) {
    int digits = 1;
    for (long rest = number; rest >= 10; rest /= 10) digits++;
    return digits;
  }

  /** False if some bytes have to wait. */
  public boolean flush() {
    while (!blocked && (staged.position() > 0 || overflow != null)) {
      if (overflow != null) refillStage(overflow);
      if (staged.position() > 0) writeStage();
    }
    return !blocked;
  }

  /** Closes after a failure. Bytes left on the stage would go to the next client. */
  public void abort() {
    stage.clear();
    channel.close();
  }

  /** Says that nothing more will be written. */
  public void endOutput() {
    if (tls != null) tls.closeOutbound();
    else ((DuplexChannel) channel).shutdownOutput();
  }

  /** The memory held by a TLS record that has only partly come. */
  public int encryptedBytes() {
    return tls == null ? 0 : tls.heldBytes();
  }

  /** Takes a decoder out of the pipeline, with the input that it holds. */
  public void remove(ChannelHandler decoder) {
    if (channel.pipeline().context(decoder) != null) channel.pipeline().remove(decoder);
  }

  /** Call it once the channel has closed. */
  public void discard() {
    blocked = true;
    if (overflow != null) overflow.discard();
    overflow = null;
  }

  private boolean fits(int length) {
    return overflow == null && !blocked && length <= staged.remaining();
  }

  private Overflow overflow() {
    if (overflow == null) overflow = new Overflow(stage.stash);
    return overflow;
  }

  private void refillStage(Overflow from) {
    from.moveTo(staged);
    if (from.isEmpty()) {
      overflow = null;
    } else if (staged.position() == 0) {
      blocked = true;
      from.fetch(staged.remaining(), this::carryOn);
    }
  }

  private void writeStage() {
    staged.flip();
    ByteBuf rest;
    try {
      if (socket != null) socket.send(staged);
      int left = staged.remaining();
      rest = left == 0 ? null : channel.alloc().ioBuffer(left).writeBytes(staged);
    } finally {
      stage.clear();
    }
    if (rest == null) return;
    int restBytes = rest.readableBytes();
    ChannelFuture written = channel.writeAndFlush(rest);
    if (written.isSuccess()) return;
    blocked = true;
    stage.countUnsent(restBytes);
    written.addListener(
        _ -> {
          stage.countUnsent(-restBytes);
          channel.eventLoop().execute(() -> carryOn(written.isSuccess()));
        });
  }

  /** After a failure the wire stays blocked for good. The client returns with its cursors. */
  private void carryOn(boolean written) {
    if (written && channel.isActive()) {
      blocked = false;
      drainedNanos = System.nanoTime();
      if (flush()) onDrained.run();
    } else {
      channel.close();
    }
  }
}
