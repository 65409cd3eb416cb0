package lantern.node.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import lantern.edge.port.limits.HeldInput;
import lantern.edge.port.protocol.RequestDecoder;
import org.jspecify.annotations.Nullable;

/**
 * One connection to an admin port, whose requests are answered one at a time. A balancer's check is
 * answered on the port's thread. Anything else may block, and so waits for a worker.
 */
final class AdminConnection extends SimpleChannelInboundHandler<HttpObject>
    implements HeldInput.Holder {
  private static final long FIRST_REQUEST_NANOS = SECONDS.toNanos(10);

  /** For each later request to come, and for each answer to leave. */
  private static final long STEP_NANOS = SECONDS.toNanos(30);

  private static final int MAX_PIPELINED = 16;

  private static final AdminReply MALFORMED =
      AdminReply.error(400, "bad_request", "send valid HTTP; " + RequestDecoder.LIMITS);

  private static final byte[] READY = encode(AdminReply.READY, true, false);
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);

  /**
   * @param body null if the request is malformed
   */
  private record Asked(HttpRequest head, byte @Nullable [] body, boolean isLast) {
    int heapBytes() {
      return RequestDecoder.heapBytesOf(head) + (body == null ? 0 : body.length);
    }
  }

  /** A reply that its socket has yet to take. */
  private record Unsent(Channel channel, int heldBytes) implements HeldInput.Holder {
    @Override
    public int freeBytes() {
      return AdminLimits.FREE_BYTES;
    }

    @Override
    public void shed() {
      channel.close();
    }
  }

  private final Channel channel;
  private final Guard guard;
  private final AdminLimits limits;
  private @Nullable RequestDecoder decoder = new RequestDecoder();

  /** The first is being answered. */
  private final ArrayDeque<Asked> asked = new ArrayDeque<>();

  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private @Nullable HttpRequest head;
  private @Nullable Runnable work;
  private @Nullable Future<?> alarm;
  private long deadlineNanos;
  private boolean takesNoMore;

  private AdminConnection(Channel channel, Guard guard, AdminLimits limits) {
    this.channel = channel;
    this.guard = guard;
    this.limits = limits;
  }

  static void install(Channel channel, Guard guard, AdminLimits limits) {
    var connection = new AdminConnection(channel, guard, limits);
    channel.pipeline().addLast(connection.decoder, connection);
    connection.allow(FIRST_REQUEST_NANOS);
    connection.closeIfLate();
    channel.closeFuture().addListener(_ -> connection.letGo());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (takesNoMore || !channel.isActive()) return;
    if (part instanceof HttpRequest request) begin(request);
    if (part instanceof HttpContent content) keep(content);
    boolean isWellFormed = part.decoderResult().isSuccess();
    if (head != null && (part instanceof LastHttpContent || !isWellFormed))
      take(head, isWellFormed);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (channel.isActive()) limits.input.measure(this);
  }

  @Override
  public int heldBytes() {
    return (decoder == null ? 0 : decoder.heldBytes())
        + 2 * body.size()
        + asked.stream().mapToInt(Asked::heapBytes).sum();
  }

  @Override
  public int freeBytes() {
    return AdminLimits.FREE_BYTES;
  }

  @Override
  public void shed() {
    channel.close();
  }

  /** A client that has finished sending may still want its answers. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) return;
    takesNoMore = true;
    if (asked.isEmpty()) channel.close();
  }

  /**
   * Only a request that a worker has begun outlives its connection. Netty's own events would come
   * too late, after every other socket that is ready has been read.
   */
  private void letGo() {
    if (alarm != null) alarm.cancel(false);
    if (work != null) workersFor(asked.getFirst()).remove(work);
    if (decoder != null) channel.pipeline().remove(decoder);
    decoder = null;
    work = null;
    asked.clear();
    head = null;
    body = new ByteArrayOutputStream(0);
    limits.input.forget(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channel.close();
  }

  private void begin(HttpRequest request) {
    head = request;
    if (asked.isEmpty() && HttpUtil.is100ContinueExpected(request))
      channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
  }

  private void keep(HttpContent part) {
    var bytes = part.content();
    int length = Math.min(bytes.readableBytes(), AdminRequest.BODY_MAX_BYTES - body.size());
    if (length > 0) body.writeBytes(ByteBufUtil.getBytes(bytes, bytes.readerIndex(), length));
  }

  private void take(HttpRequest request, boolean isWellFormed) {
    takesNoMore =
        !isWellFormed || !HttpUtil.isKeepAlive(request) || asked.size() + 1 == MAX_PIPELINED;
    asked.addLast(new Asked(request, isWellFormed ? body.toByteArray() : null, takesNoMore));
    head = null;
    body = new ByteArrayOutputStream(0);
    if (asked.size() == 1) answerFirst();
  }

  private void answerFirst() {
    allow(STEP_NANOS);
    Asked first = asked.getFirst();
    boolean withBody = !first.head.method().equals(HttpMethod.HEAD);
    if (first.body != null && guard.passesAtOnce(first.head.method().name(), first.head.uri())) {
      send(withBody && !first.isLast ? READY : encode(AdminReply.READY, withBody, first.isLast));
      return;
    }
    work =
        () -> {
          byte[] reply = encode(answerTo(first), withBody, first.isLast);
          // It waits, so that replies cannot pile up uncounted on their way to the port's thread.
          if (channel.isOpen())
            channel.eventLoop().submit(() -> send(reply)).awaitUninterruptibly();
        };
    workersFor(first).execute(work);
  }

  private ThreadPoolExecutor workersFor(Asked one) {
    return limits.workersFor(one.head.uri(), one.heapBytes());
  }

  private AdminReply answerTo(Asked one) {
    if (one.body == null) return MALFORMED;
    try {
      var url = new URI(one.head.uri());
      return guard.answer(
          new AdminRequest(one.head.method().name(), url, one.head.headers(), one.body));
    } catch (URISyntaxException _) {
      return MALFORMED;
    }
  }

  private void send(byte[] reply) {
    work = null;
    var written = channel.writeAndFlush(Unpooled.wrappedBuffer(reply));
    if (!written.isDone()) {
      // No reply is so large that it is dropped for its own size, or for one other's.
      var unsent = new Unsent(channel, Math.min(reply.length, AdminLimits.UNSENT_BYTES / 2));
      written.addListener(_ -> limits.unsent.forget(unsent));
      limits.unsent.measure(unsent);
    }
    written.addListener(_ -> goOn(written.isSuccess()));
  }

  private void goOn(boolean hasWritten) {
    asked.pollFirst();
    limits.input.forgetIfFree(this);
    allow(STEP_NANOS);
    if (!hasWritten || (takesNoMore && asked.isEmpty())) channel.close();
    else if (!asked.isEmpty()) answerFirst();
  }

  private void allow(long nanos) {
    deadlineNanos = System.nanoTime() + nanos;
  }

  private void closeIfLate() {
    long leftNanos = deadlineNanos - System.nanoTime();
    if (leftNanos <= 0) channel.close();
    else alarm = channel.eventLoop().schedule(this::closeIfLate, leftNanos, NANOSECONDS);
  }

  private static byte[] encode(AdminReply reply, boolean withBody, boolean isLast) {
    var head = new StringBuilder("HTTP/1.1 " + HttpResponseStatus.valueOf(reply.status()) + "\r\n");
    reply.forEachHeader((name, value) -> head.append(name + ": " + value + "\r\n"));
    head.append("Content-Length: " + reply.body().length + "\r\n");
    // A client of HTTP/1.0 that asked to keep the connection must be told that it may.
    head.append(isLast ? "Connection: close\r\n\r\n" : "Connection: keep-alive\r\n\r\n");
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(head.toString().getBytes(ISO_8859_1));
    if (withBody) bytes.writeBytes(reply.body());
    return bytes.toByteArray();
  }
}
