package lantern.outbox;

import static lantern.base.cluster.Topology.LANES_PER_HOME;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import lantern.base.topic.Topic;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.client.Receipt;

/**
 * Each of a home's lanes has an epoch of its own, and may lose its history alone. A relay learns an
 * epoch only from a receipt, so it publishes to one topic in each lane. The key never changes, so
 * nothing is stored until that has expired.
 */
final class LaneProbes {
  private static final String KEY = "probe";

  /** They take at most one part in this many of a limited token's events. */
  private static final int SHARE = 20;

  private final Publisher publisher;
  private final Permits permits;
  private final Map<String, String> epochs = new HashMap<>();
  private long generation = -1;
  private long dueNanos;

  LaneProbes(Publisher publisher, Permits permits) {
    this.publisher = publisher;
    this.permits = permits;
  }

  /** By probed topic. A lane that does not answer keeps its last; its rows report that trouble. */
  Map<String, String> epochs(Beat beat) {
    if (beat.generation() != generation || System.nanoTime() - dueNanos >= 0) {
      probe(topicsUnder(beat.topic()));
      generation = beat.generation();
      long affordedNanos = (long) (1e9 * SHARE * LANES_PER_HOME / permits.eventsPerSecond());
      dueNanos = System.nanoTime() + Math.max(Heartbeat.EVERY.toNanos(), affordedNanos);
    }
    return Map.copyOf(epochs);
  }

  static String epochOf(Receipt receipt) {
    return receipt.cursor().substring(0, receipt.cursor().lastIndexOf('-'));
  }

  private void probe(Collection<String> topics) {
    epochs.keySet().retainAll(topics);
    var answers = new HashMap<String, CompletableFuture<Receipt>>();
    for (var topic : topics) {
      if (permits.cover(topic))
        answers.put(topic, publisher.publish(new Event(topic, "null", KEY, null)));
    }
    answers.forEach(
        (topic, answer) -> {
          try {
            epochs.put(topic, epochOf(answer.join()));
          } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof PublishException)) throw failure;
          }
        });
  }

  /** These also reach every lane of a home that has fewer. */
  private static Collection<String> topicsUnder(String heartbeats) {
    var byLane = new HashMap<Integer, String>();
    for (int suffix = 0; byLane.size() < LANES_PER_HOME; suffix++) {
      var topic = Topic.parse(heartbeats + "/~" + suffix).orElseThrow();
      byLane.putIfAbsent(topic.laneAmong(LANES_PER_HOME), topic.name());
    }
    return byLane.values();
  }
}
