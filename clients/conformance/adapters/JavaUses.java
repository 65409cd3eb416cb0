import java.io.ByteArrayInputStream;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import lantern.client.FeedEvent;
import lantern.client.FeedListener;
import lantern.client.NoValue;
import lantern.client.Publisher;
import lantern.client.Receipt;
import lantern.client.ReceivedEvent;
import lantern.client.TopicListener;
import lantern.client.TopicSubscriber;
import lantern.client.TopicSubscription;
import lantern.client.ValueListener;

/** Uses of the Java library that the adapter's protocol cannot express. */
final class JavaUses {
  private static final String TOPIC = "lisbon/acme/board";

  static void main(String[] args) throws Exception {
    switch (args[0]) {
      case "close-in-listener" -> System.out.println(cursorOnceDone(args[1]));
      case "watch-slowly" -> System.out.println(valuesGivenUpTo(20, args[1]));
      case "publish-trusting" -> publishTrusting(args[2], args[1]);
      case "wait-in-listener" -> System.out.println(failureOfWaiting(args[1]));
      case "wait-for-all-in-listener" -> System.out.println(seqsAfterWaitingForAll(args[1]));
      case "wait-for-a-feed-in-listener" -> System.out.println(callsAfterWaitingForAFeed(args[1]));
      case "return-before-the-scout" -> System.out.println(placeAfterALateScout(args[1]));
      case "publish-past-a-full-pool" -> System.out.println(seqPastARefusedTask(args[1]));
      case "publish-beside-pinned-callbacks" -> System.out.println(seqBesidePinnedCallbacks(args[1], false));
      case "wait-for-all-beside-pinned-callbacks" -> System.out.println(seqBesidePinnedCallbacks(args[1], true));
      default -> throw new IllegalArgumentException(args[0]);
    }
  }

  private static String cursorOnceDone(String address) {
    try (var subscriber = TopicSubscriber.to(address).build()) {
      var own = new CompletableFuture<TopicSubscription>();
      var subscription = subscriber.subscribe(TOPIC, "0", _ -> {
        own.join().close();
        own.join().done().get(30, TimeUnit.SECONDS);
      });
      var cursor = subscription.done().thenApply(_ -> subscription.cursor());
      own.complete(subscription);
      return cursor.join();
    }
  }

  private static String failureOfWaiting(String address) {
    var subscriber = TopicSubscriber.to(address).build();
    var index = subscriber.subscribe(TOPIC, "0", _ -> subscriber.subscribe(TOPIC + 2, "0", _ -> {}).started().join());
    CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS).execute(() -> System.exit(1));
    try (subscriber) {
      return index.done().handle((_, failure) -> String.valueOf(failure)).join();
    }
  }

  /** The listener publishes while its thread is still held, so only their places lead to that. */
  private static String seqsAfterWaitingForAll(String address) throws Exception {
    CompletableFuture.delayedExecutor(60, TimeUnit.SECONDS).execute(() -> System.exit(1));
    try (var subscriber = TopicSubscriber.to(address).build();
        var publisher = Publisher.to(address).build()) {
      var seqs = new LinkedBlockingQueue<String>();
      subscriber.subscribe(TOPIC, "0", _ -> {
        var own = Thread.currentThread();
        TopicListener listener = event -> seqs.add(own == Thread.currentThread() ? "" + event.seq() : "elsewhere");
        var topics = List.of(TOPIC + 2, TOPIC + 3);
        var starts = topics.stream().map(topic -> subscriber.subscribe(topic, null, listener).started());
        CompletableFuture.allOf(starts.toArray(CompletableFuture[]::new)).join();
        for (var topic : topics) publisher.publish(topic, "1").join();
      });
      return seqs.take() + " " + seqs.take();
    }
  }

  private static String callsAfterWaitingForAFeed(String address) throws Exception {
    CompletableFuture.delayedExecutor(60, TimeUnit.SECONDS).execute(() -> System.exit(1));
    var calls = new LinkedBlockingQueue<String>();
    var listener =
        new FeedListener() {
          @Override
          public void onStart(String cursor) {
            calls.add(cursor);
          }

          @Override
          public void onEvent(FeedEvent event) {
            calls.add(event.topic());
          }
        };
    try (var subscriber = TopicSubscriber.to(address).build();
        var publisher = Publisher.to(address).build()) {
      subscriber.subscribe(TOPIC, "0", _ -> {
        CompletableFuture.allOf(subscriber.feed("lisbon/acme/*", null, listener).started()).join();
        publisher.publish(TOPIC + 2, "1").join();
      });
      return calls.take() + " " + calls.take();
    }
  }

  /** The listener returns once its publish is answered, which the test delays until a scout asks. */
  private static String placeAfterALateScout(String address) throws Exception {
    var outcome = new CompletableFuture<String>();
    try (var subscriber = TopicSubscriber.to(address).onTrouble(it -> { if (it.code().equals("protocol")) outcome.complete("protocol"); }).build();
        var publisher = Publisher.to(address).build()) {
      subscriber.subscribe(TOPIC, "0", _ -> {
        subscriber.subscribe(TOPIC + 2, null, event -> outcome.complete(event.cursor())).started();
        publisher.publish(TOPIC + 3, "1").join();
      });
      return outcome.get(60, TimeUnit.SECONDS);
    }
  }

  private static long seqPastARefusedTask(String address) throws Exception {
    var tasks = new AtomicInteger();
    Executor pool =
        task -> {
          if (tasks.getAndIncrement() == 0) throw new RejectedExecutionException();
          Thread.startVirtualThread(task);
        };
    var http = HttpClient.newBuilder().executor(pool).build();
    return Publisher.to(address).httpClient(http).build().publish(TOPIC, "1").get(30, TimeUnit.SECONDS).seq();
  }

  /** A callback that spins keeps its carrier, as one that blocks in synchronized does on Java 21. */
  private static long seqBesidePinnedCallbacks(String address, boolean throughAllOf) throws Exception {
    System.setProperty("jdk.virtualThreadScheduler.parallelism", "1");
    var publisher = Publisher.to(address).token(() -> "e30.e30.c2ln").build();
    var main = Thread.currentThread();
    var isPinned = new CompletableFuture<Void>();
    publisher
        .publish(TOPIC, "1")
        .thenRun(
            () -> {
              isPinned.complete(null);
              while (Thread.currentThread() != main && main.isAlive()) Thread.onSpinWait();
            });
    isPinned.get(30, TimeUnit.SECONDS);
    var receipt = publisher.publish(TOPIC + 2, "1");
    if (throughAllOf) CompletableFuture.allOf(receipt).get(5, TimeUnit.SECONDS);
    return receipt.thenApply(Receipt::seq).get(30, TimeUnit.SECONDS);
  }

  private static int valuesGivenUpTo(long lastSeq, String address) {
    try (var subscriber = TopicSubscriber.to(address).build()) {
      var given = new AtomicInteger();
      var inAll = new CompletableFuture<Integer>();
      subscriber.watch(
          TOPIC,
          new ValueListener() {
            @Override
            public void onValue(ReceivedEvent value) throws InterruptedException {
              given.incrementAndGet();
              if (value.seq() == lastSeq) inAll.complete(given.get());
              Thread.sleep(200);
            }

            @Override
            public void onNoValue(NoValue none) {}
          });
      return inAll.join();
    }
  }

  private static void publishTrusting(String certificate, String address) throws Exception {
    var pem = new ByteArrayInputStream(certificate.getBytes(StandardCharsets.UTF_8));
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("site", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);

    var http = HttpClient.newBuilder().sslContext(tls).build();
    try (var publisher = Publisher.to(address).httpClient(http).timeout(Duration.ofSeconds(12)).build()) {
      publisher.publish(TOPIC, "1");
    }
  }
}
