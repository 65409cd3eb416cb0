package lantern.lab.dev.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import lantern.lab.bench.history.Transcript;
import lantern.lab.dev.ReplicaProcess;
import lantern.node.admin.Json;

/** Publishes one event to each of its topics, again and again, and retries by key. */
final class SteadyPublisher {
  /** Longer than the 5 s within which every publish is answered. */
  private static final Duration TIMEOUT = Duration.ofSeconds(7);

  record Setback(LocalTime at, ReplicaProcess through, String what) {}

  private record Draft(String topic, String data, String key) {}

  private record Pending(Draft draft, Transcript.Publish publish) {}

  private final Traffic traffic;
  private final String name;
  private final List<String> topics;
  private final Supplier<ReplicaProcess> replicas;
  private final AtomicLong acknowledged = new AtomicLong();
  private final List<Setback> setbacks = new ArrayList<>();
  private final Thread thread;
  private volatile boolean finishing;

  SteadyPublisher(
      Traffic traffic, String name, List<String> topics, Supplier<ReplicaProcess> replicas) {
    this.traffic = traffic;
    this.name = name;
    this.topics = topics;
    this.replicas = replicas;
    this.thread = Thread.ofVirtual().start(this::run);
  }

  long acknowledged() {
    return acknowledged.get();
  }

  synchronized List<Setback> takeSetbacks() {
    var taken = List.copyOf(setbacks);
    setbacks.clear();
    return taken;
  }

  /** Returns once all that it sent is acknowledged. */
  void finish() {
    finishing = true;
    Await.until(() -> "the last acknowledgements for " + this, () -> !thread.isAlive());
  }

  void abandon() {
    thread.interrupt();
  }

  @Override
  public synchronized String toString() {
    return name
        + " of "
        + topics.getFirst()
        + (setbacks.isEmpty() ? "" : ", last " + setbacks.getLast());
  }

  private void run() {
    try {
      for (int round = 0; !finishing; round++) {
        var pending = draft(name + "-" + round);
        do {
          pending = attempt(pending, replicas.get());
          Thread.sleep(pending.isEmpty() ? 10 : 50);
        } while (!pending.isEmpty());
      }
    } catch (InterruptedException abandoned) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Pending> draft(String key) {
    return topics.stream()
        .map(topic -> new Pending(new Draft(topic, key, key), traffic.history.sent(topic, key)))
        .toList();
  }

  /** Gives those that are still unacknowledged. */
  private List<Pending> attempt(List<Pending> batch, ReplicaProcess replica)
      throws InterruptedException {
    var request =
        HttpRequest.newBuilder(replica.clientUrl().resolve("/v1/publish"))
            .timeout(TIMEOUT)
            .POST(BodyPublishers.ofString(Json.write(batch.stream().map(Pending::draft).toList())));
    traffic.token.get().ifPresent(token -> request.header("Authorization", "Bearer " + token));
    try {
      byte[] body = traffic.http.send(request.build(), BodyHandlers.ofByteArray()).body();
      var results = Json.read(body, JsonNode.class);
      if (results.isArray()) return settle(batch, results, replica);
      note(replica, new String(body, UTF_8).strip());
    } catch (IOException e) {
      note(replica, e.toString());
    }
    return batch;
  }

  private List<Pending> settle(List<Pending> batch, JsonNode results, ReplicaProcess replica) {
    var left = new ArrayList<Pending>();
    for (int i = 0; i < batch.size(); i++) {
      var result = results.path(i);
      if (result.has("cursor")) {
        long seq = result.get("seq").asLong();
        batch.get(i).publish.acknowledged(seq);
        traffic.heads.merge(batch.get(i).draft.topic, seq, Math::max);
        acknowledged.incrementAndGet();
      } else {
        if (left.isEmpty()) note(replica, batch.get(i).draft.topic + ": " + result);
        left.add(batch.get(i));
      }
    }
    return left;
  }

  private synchronized void note(ReplicaProcess replica, String what) {
    setbacks.add(new Setback(LocalTime.now(ZoneOffset.UTC), replica, what));
  }
}
