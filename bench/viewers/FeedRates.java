import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import lantern.client.FeedEvent;
import lantern.client.FeedListener;
import lantern.client.Publisher;
import lantern.client.TopicSubscriber;

/** The clients of bench/viewers/feed. The first third of the time warms up. */
final class FeedRates {
  private static final int PROJECTS = 200;
  private static final int TOPICS = 50_000;
  private static final String SENT = "{\"sent\":";

  /** Checks each topic's order, and notes how late each event is. */
  private static final class Reader implements FeedListener {
    final Map<String, Long> heads = new HashMap<>();
    final AtomicInteger count = new AtomicInteger();
    final long[] lateNanos;

    Reader(int events) {
      lateNanos = new long[events];
    }

    @Override
    public void onEvent(FeedEvent event) {
      if (event.seq() != heads.merge(event.topic(), 1L, Long::sum))
        throw new IllegalStateException("out of order: " + event);
      long sentNanos = Long.parseLong(event.json(), SENT.length(), event.json().indexOf(','), 10);
      lateNanos[count.get()] = System.nanoTime() - sentNanos;
      count.incrementAndGet();
    }
  }

  public static void main(String[] args) throws InterruptedException {
    String token = System.getenv("LANTERN_TOKEN");
    int rate = Integer.parseInt(args[3]);
    int events = rate * Integer.parseInt(args[4]);
    try (var publisher = Publisher.to(args[0]).token(() -> token).maxPendingBytes(1 << 28).build();
        var subscriber = TopicSubscriber.to(args[1]).token(token).build()) {
      var writer = Thread.ofPlatform().daemon().start(() -> publish(publisher, rate, events));
      long[] late = Arrays.copyOfRange(read(subscriber, args[2], events), events / 3, events);
      writer.join();
      Arrays.sort(late);
      System.out.printf(
          "live at %d events/s: p50 %d ms, p99 %d ms, worst %d ms%n",
          rate,
          late[late.length / 2] / 1_000_000,
          late[late.length / 100 * 99] / 1_000_000,
          late[late.length - 1] / 1_000_000);
      for (int round = 0; round < 3; round++) {
        long startNanos = System.nanoTime();
        read(subscriber, args[2], events);
        System.out.printf("replay: %.0f events/s%n", events * 1e9 / (System.nanoTime() - startNanos));
      }
    }
  }

  private static long[] read(TopicSubscriber subscriber, String cursor, int events)
      throws InterruptedException {
    var reader = new Reader(events);
    try (var feed = subscriber.feed("home/*", cursor, reader)) {
      var done = feed.done();
      while (reader.count.get() < events) {
        if (done.isDone()) done.join();
        Thread.sleep(5);
      }
    }
    return reader.lateNanos;
  }

  /** On a schedule, to topics of which a few are far busier than the rest. */
  private static void publish(Publisher publisher, int rate, int events) {
    var random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    for (int n = 0; n < events; n++) {
      long dueNanos = startNanos + n * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNanos) LockSupport.parkNanos(1_000_000);
      int topic = (int) (TOPICS * Math.pow(random.nextDouble(), 2.5));
      var json = new StringBuilder(SENT).append(dueNanos);
      while (json.length() < 380)
        json.append(",\"card").append(random.nextInt(99)).append("\":{\"column\":\"doing\",\"rank\":")
            .append(random.nextLong(1L << 48)).append('}');
      publisher
          .publish("home/project" + topic % PROJECTS + "/board" + topic, json.append('}').toString())
          .exceptionally(FeedRates::giveUp);
    }
  }

  private static <T> T giveUp(Throwable failure) {
    System.err.println("a publish failed: " + failure);
    Runtime.getRuntime().halt(1);
    return null;
  }
}
