package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import org.junit.jupiter.api.Test;

/** Readers ask, stall and leave at random, on tiny budgets, while the topics misbehave. */
class RandomReadersTest {
  private static final List<Topic> TOPICS =
      IntStream.range(0, 4).mapToObj(i -> Scene.topic("t" + i)).toList();

  @Test
  void everyRequestIsAnsweredInOrderAndEveryReaderReachesTheHeadWithNoGap() {
    for (int seed = 0; seed < 300; seed++) {
      try {
        run(new Random(seed));
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  private static void run(Random random) {
    var scene = new Scene(1L << random.nextInt(6, 16));
    var clients = Stream.generate(() -> new Client(scene.reader())).limit(5).toList();
    for (int step = 0; step < 600; step++) {
      Client client = clients.get(random.nextInt(clients.size()));
      Topic topic = TOPICS.get(random.nextInt(TOPICS.size()));
      long head = scene.topics.headOf(topic).seq();
      switch (random.nextInt(20)) {
        case 0, 1 -> client.subscribe(topic, scene.after(topic, random.nextLong(head + 3)));
        case 2 -> client.subscribe(topic, new Start.Latest());
        case 3 -> client.unsubscribe(topic);
        case 4 -> client.reader.stall();
        case 5, 6 -> client.reader.resume();
        case 7 -> scene.topics.holdReads();
        case 8 -> scene.topics.releaseReads();
        case 9 -> scene.topics.setAvailable(random.nextInt(4) > 0);
        case 10 -> scene.topics.jump(topic, random.nextInt(3));
        case 11 -> scene.pass(random.nextInt(8) == 0 ? 6000 : 100);
        case 12 -> {
          if (random.nextInt(10) == 0) scene.topics.loseHistory();
          else if (random.nextBoolean()) scene.topics.expireAll(topic);
        }
        case 13, 14, 15 -> scene.topics.publish(topic, random.nextInt(25));
        case 16 -> scene.delivery.setLinger(random.nextInt(3) * 60_000_000L, 0);
        default -> scene.step();
      }
    }
    scene.topics.setAvailable(true);
    scene.topics.releaseReads();
    clients.forEach(client -> client.reader.resume());
    scene.pass(2000);
    for (Client client : clients) {
      client.reader.frames.forEach(client::check);
      client.cursors.forEach((topic, cursor) -> assertEquals(scene.topics.headOf(topic), cursor));
      assertTrue(
          client.asked.values().stream().allMatch(Queue::isEmpty), "a request has no answer");
      client.reader.session.close();
    }
    assertEquals(0, scene.topics.watched());
    assertEquals(0, scene.delivery.tally().subscriptions());
  }

  private static final class Client {
    final Scene.Reader reader;
    final Map<Topic, Cursor> cursors = new HashMap<>();

    /** For each topic, whether each request that awaits its answer was to subscribe. */
    final Map<Topic, Queue<Boolean>> asked = new HashMap<>();

    Client(Scene.Reader reader) {
      this.reader = reader;
      TOPICS.forEach(topic -> asked.put(topic, new ArrayDeque<>()));
    }

    void subscribe(Topic topic, Start start) {
      asked.get(topic).add(true);
      reader.session.subscribe(topic, start);
    }

    void unsubscribe(Topic topic) {
      asked.get(topic).add(false);
      reader.session.unsubscribe(topic);
    }

    void check(Frame frame) {
      switch (frame) {
        case Frame.Published published -> {
          TopicEvent event = new TopicEvent(published.topic(), published.seq(), published.data());
          Cursor cursor = cursors.get(event.topic());
          assertNotNull(cursor, "an event came while not subscribed");
          assertEquals(Long.toString(cursor.seq() + 1), new String(event.data(), UTF_8));
          cursors.put(event.topic(), new Cursor(cursor.epoch(), event.seq()));
        }
        case Frame.Subscribed(Topic topic, Cursor at, _, _, _) -> {
          assertEquals(true, asked.get(topic).poll());
          assertEquals(null, cursors.put(topic, at));
        }
        case Frame.Reset(Topic topic, Cursor at, _, _) -> {
          if (cursors.put(topic, at) == null) assertEquals(true, asked.get(topic).poll());
        }
        case Frame.Unsubscribed(String name) -> {
          assertEquals(false, asked.get(named(name)).poll());
          cursors.remove(named(name));
        }
        case Frame.Failure(ErrorCode code, _, String name, _) -> {
          assertEquals(true, asked.get(named(name)).poll());
          assertEquals(code == ErrorCode.ALREADY_SUBSCRIBED, cursors.containsKey(named(name)));
        }
        case Frame.Watching _, Frame.Latest _, Frame.Delta _ ->
            throw new AssertionError("it watches nothing");
        case Frame.Status _, Frame.Ping _, Frame.Authed _, Frame.NewSeal _ -> {}
      }
    }

    private static Topic named(String name) {
      return Topic.parse(name).orElseThrow();
    }
  }
}
