package lantern.edge.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import lantern.base.access.Grant;
import lantern.base.access.Verdict;
import lantern.base.fairness.Holdings.Owner;
import lantern.edge.port.limits.ClientHeap;
import lantern.edge.port.limits.HeldInput;
import lantern.edge.port.wire.ClientWire;
import org.jspecify.annotations.Nullable;

/**
 * The end of a connection's pipeline: a wire to answer on, one alarm, and a careful way to close.
 */
abstract class Client extends ChannelInboundHandlerAdapter implements HeldInput.Holder {
  private static final long LINGER_SECONDS = 2;

  final Shard shard;
  final ClientWire wire;
  private @Nullable Future<?> alarm;

  // Whose share of the sockets it has taken. With auth off, neither is known.
  private boolean hasShare;
  private boolean isKnown;
  private @Nullable String user;
  private @Nullable String project;

  private int grantBytes;

  /** What it has taken of the {@link ClientHeap}, less its subscriptions. */
  private int keptBytes;

  Client(Shard shard, ClientWire wire) {
    this.shard = shard;
    this.wire = wire;
  }

  /** The message is released afterwards. */
  abstract void read(Object message);

  /** Called when its socket has nothing more for now. */
  void finishedReading() {}

  abstract void closed();

  /** About how much memory it holds with plain input that has not been dealt with. */
  abstract int inputBytes();

  /** Lets go of that input now, and tells the client to come back later. */
  abstract void shedInput();

  /** Closes it, since its socket is needed. */
  void evict() {
    wire.channel().close();
  }

  /** Notes whose it is, unless it has a share already. */
  final void identify(Verdict.Accepted token) {
    isKnown = true;
    if (hasShare || !shard.parts.access().isOn()) return;
    user = token.user();
    project = token.grant().project().orElse(null);
  }

  @Override
  public final @Nullable Owner owner() {
    return isKnown ? new Owner(user, project()) : null;
  }

  /**
   * Takes a share of the sockets, which keeps this one from being evicted. The first token decides
   * whose it is. False if that user or project has had its share.
   */
  final boolean takeShare(Verdict.Accepted token) {
    if (hasShare) return true;
    identify(token);
    if (!shard.admission.connections.tryTake(user, project, 1)) {
      countRefusal("sockets");
    } else if (!tryKeepBeyondSocket(0)) {
      shard.admission.connections.giveBack(user, project, 1);
    } else {
      hasShare = true;
      shard.evictions.remove(this);
    }
    return hasShare;
  }

  /**
   * Counts its socket and so much more, in place of what was counted before. False if its user or
   * project has had its share of the heap.
   */
  final boolean tryKeepBeyondSocket(int bytes) {
    int moreBytes = ClientHeap.SOCKET_BYTES + freeBytes() + bytes - keptBytes;
    if (moreBytes < 0) {
      shard.admission.heap.giveBack(user, project, -moreBytes);
    } else if (moreBytes > 0 && !shard.admission.heap.tryTake(user, project, moreBytes)) {
      countRefusal("client_bytes");
      return false;
    }
    keptBytes += moreBytes;
    return true;
  }

  /**
   * Counts a grant that it keeps, in place of any earlier one. False if its user or project has had
   * its share of the room for those.
   */
  final boolean tryKeep(Grant grant) {
    return tryKeepLarge(grant.extraBytes()) && tryKeepBeyondSocket(grant.heapBytes());
  }

  private boolean tryKeepLarge(int bytes) {
    int moreBytes = bytes - grantBytes;
    if (moreBytes < 0) {
      shard.admission.grantBytes.giveBack(user, project, -moreBytes);
    } else if (moreBytes > 0 && !shard.admission.grantBytes.tryTake(user, project, moreBytes)) {
      countRefusal("token_bytes");
      return false;
    }
    grantBytes += moreBytes;
    return true;
  }

  private void countRefusal(String limit) {
    if (project != null) shard.admission.meters.refusals.add(project, limit, 1, System.nanoTime());
  }

  final boolean hasShare() {
    return hasShare;
  }

  final @Nullable String user() {
    return user;
  }

  /** The one that its held bytes count against, if that is known. */
  @Nullable String project() {
    return project;
  }

  @Override
  public final int heldBytes() {
    return inputBytes() + wire.encryptedBytes();
  }

  /** Half a TLS record cannot be let go of while the connection lives. */
  @Override
  public final void shed() {
    shedInput();
    if (wire.encryptedBytes() > 0) wire.channel().close();
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    try {
      read(message);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (wire.channel().isActive()) shard.heldInput.measure(this);
    finishedReading();
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    shard.evictions.addStranger(this);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    if (hasShare) shard.admission.connections.giveBack(user, project, 1);
    hasShare = false;
    tryKeepLarge(0);
    shard.admission.heap.giveBack(user, project, keptBytes);
    keptBytes = 0;
    shard.evictions.remove(this);
    shard.heldInput.forget(this);
  }

  /**
   * A channel that closes while it is being registered afresh never reports that it is inactive.
   */
  @Override
  public final void channelUnregistered(ChannelHandlerContext context) {
    if (wire.channel().isOpen()) return;
    wire.discard();
    closed();
    cancelAlarm();
    // In the middle of a handover, a subscriber follows.
    context.fireChannelUnregistered();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      System.getLogger(Client.class.getName()).log(Level.ERROR, "dropped a client", cause);
    }
    wire.abort();
  }

  /** Replaces the last alarm. */
  final void setAlarm(Runnable action, long delay, TimeUnit unit) {
    cancelAlarm();
    if (wire.channel().isOpen()) alarm = shard.loop.schedule(action, delay, unit);
  }

  /**
   * An alarm for a client that must have sent something by then. What it has sent is read first.
   */
  final void setDeadline(Runnable action, long delay, TimeUnit unit) {
    Runnable unlessUnread =
        () -> {
          if (shard.hasYetToRead(wire.channel())) setDeadline(action, LINGER_SECONDS, SECONDS);
          else action.run();
        };
    setAlarm(unlessUnread, delay, unit);
  }

  final void cancelAlarm() {
    if (alarm != null) alarm.cancel(false);
    alarm = null;
  }

  /**
   * Ends our side once the wire is empty, and gives the client a moment to end its own. Closing
   * outright while it is still sending would reset the connection, and could wipe our last words.
   */
  final void hangUp() {
    setAlarm(wire.channel()::close, LINGER_SECONDS, SECONDS);
    wire.valve.open();
    if (wire.flush()) wire.endOutput();
    else wire.onDrained(wire::endOutput);
  }
}
