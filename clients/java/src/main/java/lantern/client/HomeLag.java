package lantern.client;

import java.util.OptionalLong;

/**
 * How far a subscriber's replica is behind a home.
 *
 * @param state {@code live}, {@code lagging}, or {@code cut_off}, as after a lost connection
 * @param millis an upper bound, if one is known
 */
public record HomeLag(String home, String state, OptionalLong millis) {}
