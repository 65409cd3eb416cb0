package lantern.lab.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import lantern.lab.bench.load.RunPlan.Backend;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadinessBalancerTest {
  private static final int HANG_UP = 0;

  private final ReadinessBalancer balancer = new ReadinessBalancer();
  private final Backend gateway = Backend.unchecked("lisbon", "127.0.0.1", 1);
  private final Semaphore checks = new Semaphore(0);
  private final HttpServer admin;
  private final Backend replica;
  private volatile int status = 200;

  ReadinessBalancerTest() throws IOException {
    admin = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    admin.createContext(
        "/readyz",
        exchange -> {
          try (exchange) {
            if (status != HANG_UP) exchange.sendResponseHeaders(status, -1);
          }
          checks.release();
        });
    admin.start();
    var readyz = URI.create("http://127.0.0.1:" + admin.getAddress().getPort() + "/readyz");
    replica = new Backend("lisbon/lisbon-1", "127.0.0.1", 2, readyz);
  }

  @AfterEach
  void stop() {
    balancer.close();
    admin.stop(0);
  }

  @Test
  void survivorsDoNotFillWhileSomeHaveRoom() {
    var held = new HashMap<Backend, Integer>();
    for (int i = 0; i < 27; i++) held.put(Backend.unchecked("a", "host", i), i < 4 ? 1000 : 12_500);
    var replicas = List.copyOf(held.keySet());
    var random = new SplittableRandom(1);
    held.forEach(balancer::countViewers);
    for (int i = 0; i < 147_000; i++) {
      Backend chosen = balancer.choose(replicas, random);
      balancer.countViewers(chosen, 1);
      held.merge(chosen, 1, Integer::sum);
    }
    assertTrue(Collections.max(held.values()) < 17_300, held.values().toString());
  }

  @Test
  void skipsAReplicaWhileItIsUnreadyOrGone() throws InterruptedException {
    status = 503;
    awaitReady(gateway);
    assertEquals(List.of(replica), balancer.readyOrAll(List.of(replica)));
    status = 200;
    awaitReady(gateway, replica);
    status = HANG_UP;
    awaitReady(gateway);
  }

  @Test
  void usesAReplicaWhoseAdminPortNeverAnswered() throws InterruptedException {
    status = HANG_UP;
    assertTrue(balancer.isReady(replica));
    checks.acquire(6);
    assertTrue(balancer.isReady(replica));
  }

  private void awaitReady(Backend... expected) throws InterruptedException {
    while (!balancer.ready(List.of(gateway, replica)).equals(List.of(expected))) Thread.sleep(20);
  }
}
