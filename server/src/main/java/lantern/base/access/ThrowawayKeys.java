package lantern.base.access;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.Config.Parties;

/** A secret and a certificate that never leave memory, for a process that talks to itself. */
public record ThrowawayKeys(Access access, Mint mint, SslContext accepting, SslContext dialling) {
  public static ThrowawayKeys create() throws GeneralSecurityException, IOException {
    var secret = inMemory(Authority.newSecret());
    var verifiers =
        new KeySource<>(Verifiers.ofSecrets(List.of(secret))) {
          @Override
          void refresh() {}
        };
    var root = Authority.create();
    var issued =
        new Authority(inMemory(root.cert()), inMemory(root.key())).issue(List.of("localhost"));
    var cert = inMemory(issued.cert()).certificates().getFirst();
    var accepting = SslContextBuilder.forServer(inMemory(issued.key()).privateKey(), cert);
    var dialling = SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
    return new ThrowawayKeys(
        new Tokens(verifiers, Parties.ANY, Clock.systemUTC()),
        Mint.ofSecret(secret, Parties.ANY),
        accepting.sslProvider(SslProvider.OPENSSL).build(),
        dialling.trustManager(cert).sslProvider(SslProvider.OPENSSL).build());
  }

  /** Each user's is different. */
  public String token(int user) {
    long expiryMillis = System.currentTimeMillis() + Duration.ofHours(1 + user).toMillis();
    return mint.token(new Grant(List.of("*"), List.of("*"), false, expiryMillis));
  }

  private static KeyBytes inMemory(String text) {
    return new KeyBytes(new KeyFile(Path.of("memory"), "a throwaway key"), text);
  }
}
