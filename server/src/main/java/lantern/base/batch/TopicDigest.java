package lantern.base.batch;

import lantern.base.topic.Topic;

/** Stands for a topic in batches and tables, which never hold its name. */
public record TopicDigest(long high, long low) {
  /** Each batch that has a kept value resets this, so that a list of its topics shows that. */
  public static final TopicDigest KEPT_MARK = new TopicDigest(0x6b65_7074_2076_616cL, 1);

  public static TopicDigest of(Topic topic) {
    return new TopicDigest(topic.digestHigh(), topic.digestLow());
  }

  /** Stands for the topic's resets, so that the last one's number is kept just as its head is. */
  public TopicDigest resets() {
    return new TopicDigest(high, ~low);
  }
}
