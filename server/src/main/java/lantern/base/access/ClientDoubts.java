package lantern.base.access;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Why clients would refuse the certificate that the client port shows. Which names they call and
 * whom they trust is known only for one from {@code lantern init}.
 */
final class ClientDoubts {
  private ClientDoubts() {}

  /**
   * @param host empty for a gateway, which no file lists
   * @param authorities those of {@code peer_tls.ca}
   */
  static Optional<String> about(
      X509Certificate shown,
      Optional<String> host,
      List<X509Certificate> authorities,
      Instant now) {
    Instant from = shown.getNotBefore().toInstant();
    if (now.isBefore(from)) return Optional.of("it is not valid until " + from);
    if (!Authority.isFromInit(shown)) return Optional.empty();
    if (authorities.stream().anyMatch(Authority::isFromInit)
        && authorities.stream()
            .map(X509Certificate::getSubjectX500Principal)
            .noneMatch(shown.getIssuerX500Principal()::equals)) {
      return Optional.of(
          "its authority is not in peer_tls.ca; delete the pair, and run `lantern init` for a new one");
    }
    return host.filter(it -> !HostNames.suit(HostNames.in(shown), it))
        .map("it does not name %s; run `lantern init` for one that does"::formatted);
  }
}
