import java.time.Duration;
import java.util.concurrent.CompletionException;
import lantern.client.PublishException;
import lantern.client.Publisher;

/** Publishes 1 and then 2, each until it is stored or has failed, and prints how each ended. */
public class GivesUp {
  public static void main(String[] args) {
    try (var publisher = Publisher.to(args[0]).timeout(Duration.ofSeconds(7)).build()) {
      for (int data = 1; data <= 2; data++) {
        try {
          System.out.println(publisher.publish(args[1], String.valueOf(data)).join().seq());
        } catch (CompletionException e) {
          System.out.println(((PublishException) e.getCause()).code());
        }
      }
    }
  }
}
