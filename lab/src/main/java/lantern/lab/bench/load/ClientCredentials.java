package lantern.lab.bench.load;

import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;
import lantern.lab.bench.load.RunPlan.Backend;
import org.jspecify.annotations.Nullable;

/**
 * What clients need to get in; each part is null if the cluster does without. It stays on its own
 * machine.
 *
 * @param tokens asked once for each viewer, and for each connection of a publisher, from several
 *     threads
 * @param privateNetwork nobody else can read or divert the traffic to other machines
 */
public record ClientCredentials(
    @Nullable Supplier<String> tokens, @Nullable SslContext tls, boolean privateNetwork) {
  public static final ClientCredentials NONE = new ClientCredentials(null, null, false);

  /** Whether a viewer may use the cheap TLS that would show its token to an eavesdropper. */
  boolean allowsOpenTls(Backend to) {
    return tls != null && (privateNetwork || to.isLoopback());
  }
}
