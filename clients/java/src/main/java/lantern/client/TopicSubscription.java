package lantern.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A subscription, a watch or a feed. */
public sealed interface TopicSubscription extends AutoCloseable permits TopicReader, FeedReader {
  String topic();

  /** Covers all that the listener has taken. Null until the first answer, unless one was given. */
  @Nullable String cursor();

  /** Completes once it has its place in the topic, and fails if it ends before that. */
  CompletableFuture<Void> started();

  /** Completes once it is closed, or fails with the {@link SubscribeException} that ended it. */
  CompletableFuture<Void> done();

  /** No call of the listener follows. It waits for one under way, unless a listener calls it. */
  @Override
  void close();
}
