package lantern.base.access;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.SSLException;

/** Builds BoringSSL contexts from PEM files. */
final class TlsContexts {
  record ForClients(SslContext accepting, X509Certificate own, Instant expiry) {}

  record ForPeers(
      SslContext accepting,
      SslContext dialling,
      List<X509Certificate> authorities,
      Instant expiry) {}

  private TlsContexts() {}

  static ForClients forClients(KeyBytes cert, KeyBytes key) {
    List<X509Certificate> chain = CertificateChains.forClients(cert);
    var accepting =
        SslContextBuilder.forServer(key.privateKeyOf(chain.getFirst()), chain)
            .protocols("TLSv1.3", "TLSv1.2")
            // Netty would compress the same chain again for every handshake.
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build());
    return new ForClients(build(accepting, cert), chain.getFirst(), expiry(chain));
  }

  static ForPeers forPeers(KeyBytes ca, KeyBytes cert, KeyBytes key) {
    List<X509Certificate> authorities = ca.certificates();
    List<X509Certificate> chain = CertificateChains.forPeers(cert);
    PrivateKey privateKey = key.privateKeyOf(chain.getFirst());
    var accepting = SslContextBuilder.forServer(privateKey, chain).clientAuth(ClientAuth.REQUIRE);
    // A certificate may name the replica and not its host, so CertifiedPeers checks the name.
    var dialling =
        SslContextBuilder.forClient()
            .keyManager(privateKey, chain)
            .endpointIdentificationAlgorithm(null);
    return new ForPeers(
        build(accepting.trustManager(authorities).protocols("TLSv1.3"), cert),
        build(dialling.trustManager(authorities).protocols("TLSv1.3"), cert),
        authorities,
        expiry(chain));
  }

  private static SslContext build(SslContextBuilder builder, KeyBytes cert) {
    try {
      return builder.sslProvider(SslProvider.OPENSSL).build();
    } catch (SSLException e) {
      throw cert.mistake("cannot be used for TLS: " + (e.getCause() == null ? e : e.getCause()));
    }
  }

  private static Instant expiry(List<X509Certificate> chain) {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }
}
