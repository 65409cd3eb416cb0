package lantern.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A request's body that counts its journeys. An HTTP client may send a request again by itself, as
 * after HTTP/2's REFUSED_STREAM, and its answer then says nothing of the first copy.
 */
final class CountedBody implements BodyPublisher {
  private final byte[] content;
  private final AtomicInteger timesSent = new AtomicInteger();

  CountedBody(byte[] content) {
    this.content = content;
  }

  int bytes() {
    return content.length;
  }

  int timesSent() {
    return timesSent.get();
  }

  @Override
  public long contentLength() {
    return content.length;
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    timesSent.incrementAndGet();
    BodyPublishers.ofByteArray(content).subscribe(subscriber);
  }
}
