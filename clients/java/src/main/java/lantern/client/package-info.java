/**
 * Publishes to Lantern from Java. Start with {@link lantern.client.Publisher}.
 *
 * <p>{@code PendingEvents} decides what is sent, retried and given up, with no I/O, clock or
 * threads; {@code Sender} makes one HTTP attempt. Nothing here depends on the server's code.
 */
@NullMarked
package lantern.client;

import org.jspecify.annotations.NullMarked;
