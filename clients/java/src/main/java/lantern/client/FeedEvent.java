package lantern.client;

import java.time.Instant;

/**
 * One event of a feed.
 *
 * @param seq its number in its own topic
 * @param cursor resumes the feed after this event, on any replica of any region
 * @param time when it was stored
 * @param json the data, exactly as it was published
 */
public record FeedEvent(String topic, long seq, String cursor, Instant time, String json) {}
