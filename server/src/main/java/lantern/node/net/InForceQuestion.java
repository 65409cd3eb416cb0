package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lantern.base.access.PeerTls;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;

/**
 * Asks a region's replicas what they have in force. A process that starts with no record of its own
 * cannot otherwise know that part of its config file still waits for an order.
 */
public final class InForceQuestion {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);
  private static final long LOOK_EVERY_MILLIS = 5;

  private record Call(Connection connection, CompletableFuture<byte[]> answer) {
    boolean isOver() {
      return answer.isDone() || connection.isClosed();
    }
  }

  private InForceQuestion() {}

  /**
   * Blocks until most of the replicas have given their records, or no more will. One of 0.5.0 hangs
   * up with no answer.
   */
  public static List<byte[]> ask(Config file, Region region, ReplicaId self, Optional<PeerTls> tls)
      throws InterruptedException {
    var threads = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
    var loop = threads.next();
    var channels = new Channels(tls, file.cluster(), file.topology());
    var others = file.in(region).stream().filter(it -> !it.id().equals(self)).toList();
    var addresses =
        new Addresses(others, InetAddress::getByName, AddressBook.none(), System::nanoTime);
    var dialler = new Dialler(loop, addresses, self, channels);
    var calls = new ArrayList<Call>();
    for (var other : others) {
      var call = new Call(channels.newConnection(other.id()), new CompletableFuture<>());
      calls.add(call);
      loop.execute(
          () ->
              dialler.dialFor(
                  Greeting.IN_FORCE,
                  call.connection,
                  frame -> call.answer.complete(Receiver.copyOf(frame)),
                  () -> {}));
    }
    try {
      // The first look follows the dialling, which is slow while its classes load.
      boolean isOver = loop.submit(() -> isOver(calls)).await().getNow();
      long endNanos = System.nanoTime() + PATIENCE_NANOS;
      while (!isOver && System.nanoTime() < endNanos) {
        Thread.sleep(LOOK_EVERY_MILLIS);
        isOver = loop.submit(() -> isOver(calls)).await().getNow();
      }
      return answers(calls);
    } finally {
      threads.shutdownGracefully(0, 0, SECONDS);
    }
  }

  private static boolean isOver(List<Call> calls) {
    return answers(calls).size() > calls.size() / 2 || calls.stream().allMatch(Call::isOver);
  }

  private static List<byte[]> answers(List<Call> calls) {
    return calls.stream().filter(it -> it.answer.isDone()).map(it -> it.answer.join()).toList();
  }
}
