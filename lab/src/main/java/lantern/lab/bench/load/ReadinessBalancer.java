package lantern.lab.bench.load;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import lantern.lab.bench.load.RunPlan.Backend;

/**
 * Stands in for a load balancer, with the health checks and the choices of {@code
 * deploy/proxies/haproxy.cfg}. Any thread may use it.
 *
 * <p>A replica is checked from the first time that someone asks about it. One whose admin port has
 * never answered counts as ready, since that port may be closed to the generator.
 */
public final class ReadinessBalancer implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration SECOND_LOOK = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int FAILURES_TO_SKIP = 2;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<Backend, Integer> failuresInARow = new ConcurrentHashMap<>();
  private final Map<Backend, Integer> viewers = new ConcurrentHashMap<>();

  /** The less loaded of two that are drawn at random, so that none fills while others have room. */
  Backend choose(List<Backend> choices, RandomGenerator random) {
    Backend one = choices.get(random.nextInt(choices.size()));
    Backend other = choices.get(random.nextInt(choices.size()));
    return viewers.getOrDefault(other, 0) < viewers.getOrDefault(one, 0) ? other : one;
  }

  void countViewers(Backend backend, int change) {
    viewers.merge(backend, change, Integer::sum);
  }

  List<Backend> ready(List<Backend> backends) {
    return backends.stream().filter(this::isReady).toList();
  }

  /** With none ready, any is worth a try. */
  List<Backend> readyOrAll(List<Backend> backends) {
    List<Backend> ready = ready(backends);
    return ready.isEmpty() ? backends : ready;
  }

  boolean isReady(Backend backend) {
    URI readyz = backend.readyz();
    if (readyz == null) return true;
    Integer failures = failuresInARow.get(backend);
    if (failures != null) return failures < FAILURES_TO_SKIP;
    if (failuresInARow.putIfAbsent(backend, 0) == null) {
      threads.execute(
          () -> check(backend, HttpRequest.newBuilder(readyz).timeout(TIMEOUT).build()));
    }
    return true;
  }

  private void check(Backend backend, HttpRequest request) {
    boolean hasAnswered = false;
    int failures = 0;
    try {
      while (true) {
        try {
          int status = http.send(request, BodyHandlers.discarding()).statusCode();
          hasAnswered = true;
          failures = status == HttpURLConnection.HTTP_OK ? 0 : failures + 1;
        } catch (IOException noAnswer) {
          if (hasAnswered) failures++;
        }
        failuresInARow.put(backend, failures);
        Thread.sleep(failures == 1 ? SECOND_LOOK : INTERVAL);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    http.shutdownNow();
  }
}
