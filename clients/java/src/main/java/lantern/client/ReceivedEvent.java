package lantern.client;

/**
 * One event of a topic.
 *
 * @param cursor resumes after this event, on any replica of any region
 * @param json the data, exactly as it was published
 */
public record ReceivedEvent(String topic, long seq, String cursor, String json) {}
