package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import lantern.base.access.PeerTls;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.InForceFile;
import lantern.base.config.PeerConfig;

/**
 * Asks other replicas what they have in force. A process cannot otherwise know that it has missed
 * an order, that its config file is stale, or that part of that file still waits for an order.
 */
public final class InForceQuestion {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);
  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(5);

  private static final int ASKED_IN_EACH_REGION = 5;

  private record Call(Region region, Connection connection, CompletableFuture<byte[]> answer) {
    boolean isOver() {
      return answer.isDone() || connection.isClosed();
    }
  }

  private InForceQuestion() {}

  /**
   * Blocks until most of those asked in each region have answered, or no more will. One of 0.5.0
   * hangs up with no answer.
   */
  public static List<PeerConfig> ask(
      Config file, Collection<Region> regions, ReplicaId self, Optional<PeerTls> tls) {
    var threads = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
    var loop = threads.next();
    var channels = new Channels(tls, file.cluster(), file.topology());
    var others = regions.stream().flatMap(it -> fewOf(file.in(it), self)).toList();
    var addresses =
        new Addresses(others, InetAddress::getByName, AddressBook.none(), System::nanoTime);
    var dialler = new Dialler(loop, addresses, self, channels);
    var calls = new ArrayList<Call>();
    for (var other : others) {
      var call =
          new Call(other.region(), channels.newConnection(other.id()), new CompletableFuture<>());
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
      boolean isOver = loop.submit(() -> isOver(calls)).awaitUninterruptibly().getNow();
      long endNanos = System.nanoTime() + PATIENCE_NANOS;
      while (!isOver && System.nanoTime() < endNanos) {
        LockSupport.parkNanos(LOOK_EVERY_NANOS);
        isOver = loop.submit(() -> isOver(calls)).awaitUninterruptibly().getNow();
      }
      return calls.stream()
          .filter(it -> it.answer.isDone())
          .flatMap(it -> InForceFile.parse(it.region, it.answer.join()).stream())
          .toList();
    } finally {
      threads.shutdownGracefully(0, 0, SECONDS);
    }
  }

  private static boolean isOver(List<Call> calls) {
    return calls.stream().collect(groupingBy(Call::region)).values().stream()
        .allMatch(
            its ->
                its.stream().filter(it -> it.answer.isDone()).count() > its.size() / 2
                    || its.stream().allMatch(Call::isOver));
  }

  private static Stream<Config.Replica> fewOf(List<Config.Replica> replicas, ReplicaId self) {
    var shuffled = new ArrayList<>(replicas);
    Collections.shuffle(shuffled);
    return shuffled.stream().filter(it -> !it.id().equals(self)).limit(ASKED_IN_EACH_REGION);
  }
}
