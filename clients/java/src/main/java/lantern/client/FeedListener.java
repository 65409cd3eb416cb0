package lantern.client;

/**
 * Hears of a feed's events, one call at a time. A call may block, which holds up its socket's other
 * topics. If it throws, the subscription ends, and its cursor stays before that event.
 */
@FunctionalInterface
public interface FeedListener {
  /** Each event, once and in its topic's order. */
  void onEvent(FeedEvent event) throws Exception;

  /** With no cursor given: the feed has its place. Every later event follows, so load state now. */
  default void onStart(String cursor) throws Exception {}

  /**
   * Reload the reset's topic. That is one topic, or the feed itself if its events were missed. By
   * default, the subscription ends with the code {@code reset}.
   */
  default void onReset(TopicReset reset) throws Exception {
    throw reset.unhandled();
  }

  /** It has ended: by a refusal, by {@code no_feed}, or because a call threw. */
  default void onError(SubscribeException error) {
    error.log();
  }
}
