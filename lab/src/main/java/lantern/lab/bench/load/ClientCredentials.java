package lantern.lab.bench.load;

import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What clients need to get in; each part is null if the cluster does without. It stays on its own
 * machine.
 *
 * @param tokens asked once for each viewer, and for each connection of a publisher, from several
 *     threads
 */
public record ClientCredentials(@Nullable Supplier<String> tokens, @Nullable SslContext tls) {
  public static final ClientCredentials NONE = new ClientCredentials(null, null);
}
