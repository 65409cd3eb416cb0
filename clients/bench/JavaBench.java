import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lantern.client.Publisher;
import lantern.client.TopicListener;
import lantern.client.TopicSubscriber;

/** The Java side of bench.ts. Prints a name, seconds and CPU seconds for each timing. */
public class JavaBench {
  public static void main(String[] args) {
    int count = Integer.parseInt(args[2]);
    int window = Integer.parseInt(args[3]);
    int rounds = Integer.parseInt(args[4]);
    var data = args[5];
    try (var publisher = Publisher.to(args[0]).build()) {
      for (int round = 0; round < rounds; round++) {
        var prefix = args[1] + "-" + round;
        var heads = new HashMap<String, Long>();
        timed("Java publisher", () -> publish(publisher, prefix, heads, count, window, data));
        timed("Java subscriber", () -> replay(args[0], heads, data));
      }
    }
  }

  private static void timed(String name, Runnable work) {
    var os = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long start = System.nanoTime();
    long cpu = os.getProcessCpuTime();
    work.run();
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.println(name + "," + seconds + "," + (os.getProcessCpuTime() - cpu) / 1e9);
  }

  private static void replay(String address, Map<String, Long> heads, String data) {
    try (var subscriber = TopicSubscriber.to(address).build()) {
      var ends = new ArrayDeque<CompletableFuture<?>>();
      for (var head : heads.entrySet()) {
        var end = new CompletableFuture<Void>();
        TopicListener listener =
            event -> {
              if (!event.json().equals(data)) throw new AssertionError("an event was altered");
              if (event.seq() == head.getValue()) end.complete(null);
            };
        var done = subscriber.subscribe(head.getKey(), "0", listener).done();
        ends.add(CompletableFuture.anyOf(end, done));
      }
      ends.forEach(CompletableFuture::join);
    }
  }

  private static void publish(
      Publisher publisher,
      String prefix,
      Map<String, Long> heads,
      int count,
      int window,
      String data) {
    var pending = new ArrayDeque<CompletableFuture<Boolean>>();
    for (int n = 0; n < count || !pending.isEmpty(); n++) {
      if (n < count) {
        var topic = prefix + "/" + (int) Math.pow(201, n * 0.6180339887 % 1);
        long seq = heads.merge(topic, 1L, Long::sum);
        pending.add(publisher.publish(topic, data).thenApply(receipt -> receipt.seq() == seq));
      }
      if ((n >= count || pending.size() == window) && !pending.remove().join()) {
        throw new AssertionError("an event was stored out of order");
      }
    }
  }
}
