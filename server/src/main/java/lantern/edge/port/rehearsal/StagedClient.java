package lantern.edge.port.rehearsal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One connection that follows a script, and then closes. */
final class StagedClient extends SimpleChannelInboundHandler<ByteBuf> {
  /** Messages to send, and the text in the answers that ends the step. */
  record Step(List<?> messages, String cue) {}

  /** Whether it reached the end of its script. */
  final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  private final ArrayDeque<Step> steps;
  private final ByteBuf heard = Unpooled.buffer();

  StagedClient(List<Step> steps) {
    this.steps = new ArrayDeque<>(steps);
  }

  static ByteBuf bytes(String text) {
    return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    steps.getFirst().messages.forEach(context::write);
    context.flush();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (steps.isEmpty()) return;
    if (ByteBufUtil.indexOf(bytes(steps.getFirst().cue), heard.writeBytes(bytes)) < 0) return;
    heard.clear();
    steps.removeFirst();
    if (steps.isEmpty()) context.close();
    else channelActive(context);
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    finished.complete(steps.isEmpty());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
