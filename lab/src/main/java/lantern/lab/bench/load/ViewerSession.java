package lantern.lab.bench.load;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.wire.HttpTransport;
import lantern.lab.bench.wire.OpenTls;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a viewer. It joins a socket, its TLS and a transport. Subclasses speak the
 * dialects.
 */
abstract class ViewerSession implements OpenTls.Ends, HttpTransport.Ends {
  /** What a server does that is asked for no heartbeat. */
  private static final int DEFAULT_HEARTBEAT_S = 25;

  final CheckingViewer viewer;
  final Backend backend;

  /** More time for the next frame, which the server has announced as large. */
  long graceMicros;

  // A connection with TLS has one of these two.
  private final @Nullable OpenTls openTls;
  private final @Nullable SSLEngine secureTls;

  private @Nullable ViewerLink link;
  private boolean closing;

  ViewerSession(CheckingViewer viewer, Backend backend) {
    this.viewer = viewer;
    this.backend = backend;
    boolean open = viewer.crew.setting.credentials().allowsOpenTls(backend);
    this.openTls = open ? new OpenTls(viewer.crew.crypto, this) : null;
    this.secureTls = open ? null : viewer.crew.startTls(backend);
  }

  abstract HttpTransport transport();

  /** What the transport's request asks for. */
  abstract String path();

  abstract void received(byte[] bytes, int from, int to) throws IOException;

  /** The transport is open. */
  abstract void upgraded();

  int heartbeatS() {
    return DEFAULT_HEARTBEAT_S;
  }

  /** The wait before the next connection, given the one that the viewer's back-off suggests. */
  long retryMillis(long backoffMillis) {
    return backoffMillis;
  }

  final void dial() {
    boolean direct = Epoll.isAvailable() && secureTls == null && !viewer.slow();
    link = direct ? new DirectLink(this) : new ChannelLink(this, secureTls);
  }

  final void stall(boolean stalled) {
    if (link instanceof ChannelLink channel) channel.stall(stalled);
  }

  final void sip() {
    if (link instanceof ChannelLink channel) channel.sip();
  }

  @Override
  public final void close() {
    if (closing) return;
    closing = true;
    transport().sayGoodbye();
    if (openTls != null) openTls.sayGoodbye();
    Objects.requireNonNull(link).close();
  }

  // The link calls these.

  final void connected() {
    viewer.advanced();
    if (openTls != null) openTls.start(backend.host());
    else transport().request(backend.toString(), path());
  }

  final void arrived(byte[] bytes, int length) throws IOException {
    viewer.crew.pace.read();
    if (closing) return;
    if (openTls != null) openTls.accept(bytes, 0, length);
    else read(bytes, 0, length);
  }

  final void disconnected() {
    closing = true;
    viewer.crew.after(
        0,
        () -> {
          if (viewer.uses(this)) viewer.closed(this);
        });
  }

  // TLS calls these.

  @Override
  public final void write(byte[] bytes) {
    Objects.requireNonNull(link).write(bytes);
  }

  @Override
  public final void secured() {
    viewer.advanced();
    transport().request(backend.toString(), path());
  }

  @Override
  public final void read(byte[] bytes, int from, int to) throws IOException {
    transport().accept(bytes, from, to);
  }

  // The transport calls these.

  @Override
  public final void send(byte[] bytes) {
    if (openTls != null) openTls.send(bytes);
    else write(bytes);
  }

  @Override
  public final void opened() {
    viewer.advanced();
    upgraded();
  }

  @Override
  public final void message(byte[] bytes, int from, int to) throws IOException {
    if (closing) return;
    viewer.heard();
    graceMicros = 0;
    received(bytes, from, to);
  }
}
