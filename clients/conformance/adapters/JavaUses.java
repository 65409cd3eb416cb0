import java.io.ByteArrayInputStream;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import lantern.client.NoValue;
import lantern.client.Publisher;
import lantern.client.ReceivedEvent;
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
      case "publish-past-a-full-pool" -> System.out.println(seqPastARefusedTask(args[1]));
      case "publish-beside-pinned-callbacks" -> System.out.println(seqBesidePinnedCallbacks(args[1]));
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
  private static long seqBesidePinnedCallbacks(String address) throws Exception {
    System.setProperty("jdk.virtualThreadScheduler.parallelism", "1");
    var publisher = Publisher.to(address).build();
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
    return publisher.publish(TOPIC + 2, "1").get(10, TimeUnit.SECONDS).seq();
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
