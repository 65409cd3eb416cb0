package lantern.base.access;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Finds what is wrong with a certificate file before a handshake does, since that tells only the
 * other end. What can never work is refused. What depends on the time or on the other end's
 * settings is logged.
 */
final class CertificateChains {
  private static final System.Logger LOG = System.getLogger(CertificateChains.class.getName());

  // From RFC 5280, sections 4.2.1.12 and 4.2.2.1.
  private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
  private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";
  private static final String ANY_USE = "2.5.29.37.0";
  private static final String AUTHORITY_INFO_ACCESS = "1.3.6.1.5.5.7.1.1";

  private CertificateChains() {}

  static List<X509Certificate> forClients(KeyBytes file) {
    List<X509Certificate> chain = forServers(file);
    if (chain.size() == 1 && chain.getFirst().getExtensionValue(AUTHORITY_INFO_ACCESS) != null) {
      warn(file, "has no intermediate certificates; if its issuer gave a full chain, use that");
    }
    return chain;
  }

  static List<X509Certificate> forPeers(KeyBytes file) {
    List<X509Certificate> chain = forServers(file);
    requireUse(file, chain.getFirst(), CLIENT_AUTH, "clientAuth, which a peer needs to dial");
    if (!suitsPeers(chain.getFirst())) {
      throw file.mistake("is the certificate for browsers, which peers refuse; use peer-cert.pem");
    }
    return chain;
  }

  /** Peers share the file of authorities, so what it refuses here they refuse too. */
  static void requireAccepted(KeyBytes file, KeyBytes authorities) {
    var chain = file.certificates().stream().distinct().toArray(X509Certificate[]::new);
    try {
      var trust = (X509TrustManager) trusting(authorities.certificates()).getTrustManagers()[0];
      trust.checkClientTrusted(chain, "UNKNOWN");
    } catch (GeneralSecurityException | IOException e) {
      throw file.mistake(
          "is not accepted under peer_tls.ca, so peers would refuse it: " + e.getMessage());
    }
  }

  /**
   * False for a certificate that is meant for browsers, whose key a proxy may hold too. A handshake
   * would not ask whether the end that accepts may also dial.
   */
  static boolean suitsPeers(X509Certificate certificate) {
    try {
      var names = certificate.getSubjectAlternativeNames();
      var forBrowsers = List.of(HostNames.DNS_NAME, PeerTls.CLIENT_NAME);
      return allows(certificate, CLIENT_AUTH) && (names == null || !names.contains(forBrowsers));
    } catch (CertificateException damaged) {
      return false;
    }
  }

  static TrustManagerFactory trusting(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority " + store.size(), authority);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    return trust;
  }

  private static List<X509Certificate> forServers(KeyBytes file) {
    // Joining a certificate and its full chain repeats the first.
    List<X509Certificate> chain = file.certificates().stream().distinct().toList();
    for (int i = 0; i < chain.size(); i++) {
      X509Certificate certificate = chain.get(i);
      if (i > 0 && !hasSigned(certificate, chain.get(i - 1))) {
        throw file.mistake(
            "has a broken chain: certificate %d did not sign the one before it, whose issuer is %s; put the replica's own first, and each issuer after what it signed"
                .formatted(i + 1, chain.get(i - 1).getIssuerX500Principal()));
      }
      try {
        certificate.checkValidity();
      } catch (CertificateException e) {
        warn(
            file,
            "certificate %d has expired or is not valid yet (%s)".formatted(i + 1, e.getMessage()));
      }
    }
    boolean[] keyUsage = chain.getFirst().getKeyUsage();
    if (keyUsage != null && !keyUsage[0]) {
      warn(file, "its key usage lacks digitalSignature, without which TLS 1.3 fails");
    }
    requireUse(file, chain.getFirst(), SERVER_AUTH, "serverAuth");
    return chain;
  }

  static boolean hasSigned(X509Certificate issuer, X509Certificate issued) {
    try {
      issued.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static void requireUse(KeyBytes file, X509Certificate own, String use, String name) {
    try {
      if (allows(own, use)) return;
    } catch (CertificateException e) {
      throw file.mistake("the certificate's extended key usage is damaged");
    }
    throw file.mistake(
        "the certificate's extended key usage lacks " + name + "; get one that has it");
  }

  private static boolean allows(X509Certificate certificate, String use)
      throws CertificateException {
    List<String> uses = certificate.getExtendedKeyUsage();
    return uses == null || uses.contains(use) || uses.contains(ANY_USE);
  }

  private static void warn(KeyBytes file, String cause) {
    LOG.log(WARNING, file.mistake(cause).getMessage());
  }
}
