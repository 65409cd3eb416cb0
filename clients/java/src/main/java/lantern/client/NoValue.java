package lantern.client;

/**
 * Lantern has no current value for a watch, so stop using the last one.
 *
 * @param reason {@code unused}, {@code expired} or {@code requested}
 */
public record NoValue(String topic, long seq, String cursor, String reason) {}
