package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.node.net.Loopback.A;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AddressesTest {
  private final AtomicInteger questions = new AtomicInteger();
  private final InetSocketAddress listed = InetSocketAddress.createUnresolved("a.example", 7400);
  private final Addresses addresses =
      new Addresses(
          List.of(new Config.Replica(A, new Region("east"), listed, listed, listed)),
          this::ask,
          AddressBook.none(),
          () -> this.nowNanos);
  private volatile long nowNanos;

  /** Empty for "no such name". */
  private volatile CompletableFuture<String> answer = CompletableFuture.completedFuture("10.0.0.1");

  @Test
  void whileDnsIsSilentTheLastAddressStandsInAndOneQuestionWaits() {
    assertEquals(at("10.0.0.1"), addresses.find(A).join());

    answer = new CompletableFuture<>();
    while (questions.get() < 2) assertEquals(at("10.0.0.1"), addresses.find(A).join());
    assertEquals(at("10.0.0.1"), addresses.find(A).join());
    assertEquals(2, questions.get());
    nowNanos = SECONDS.toNanos(3);
    assertEquals(List.of(A), addresses.failing());

    answer.complete("10.0.0.2");
    while (!addresses.failing().isEmpty()) addresses.find(A).join();
    assertEquals(at("10.0.0.2"), addresses.last(A));
  }

  @Test
  void aNameThatWasNeverDialledHasAnAddressWhenDnsFails() throws InterruptedException {
    addresses.lookUpMissing();
    while (addresses.last(A).isEmpty()) Thread.sleep(1);

    answer = CompletableFuture.completedFuture("");
    while (addresses.failing().isEmpty()) assertEquals(at("10.0.0.1"), addresses.find(A).join());
    assertEquals(at("10.0.0.1"), addresses.find(A).join());
  }

  @Test
  void aNameThatNeverResolvedHasNone() {
    answer = CompletableFuture.completedFuture("");
    assertEquals(Optional.empty(), addresses.find(A).join());
    assertEquals(List.of(A), addresses.failing());
  }

  private InetAddress ask(String host) throws UnknownHostException {
    questions.incrementAndGet();
    String literal = answer.join();
    if (literal.isEmpty()) throw new UnknownHostException(host);
    return InetAddress.ofLiteral(literal);
  }

  private static Optional<InetSocketAddress> at(String literal) {
    return Optional.of(new InetSocketAddress(InetAddress.ofLiteral(literal), 7400));
  }
}
