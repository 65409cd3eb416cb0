package lantern.base.access;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.ConfigException;

/**
 * Trusts the authorities that a file holds at the time of each handshake. A bad file leaves the
 * last good ones in use. The JDK wraps a manager of this type in its own check of the host's name.
 */
final class TrustedFile implements X509TrustManager {
  private static final System.Logger LOG = System.getLogger(TrustedFile.class.getName());

  private final KeyFile file;
  private X509TrustManager lastGood;

  TrustedFile(KeyFile file) throws GeneralSecurityException, IOException {
    this.file = file;
    this.lastGood = read(file);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    current().checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    current().checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return current().getAcceptedIssuers();
  }

  private synchronized X509TrustManager current() {
    try {
      lastGood = read(file);
    } catch (GeneralSecurityException | IOException | ConfigException e) {
      LOG.log(WARNING, "cannot take up new authorities: " + e.getMessage());
    }
    return lastGood;
  }

  private static X509TrustManager read(KeyFile file) throws GeneralSecurityException, IOException {
    var trust = CertificateChains.trusting(KeyBytes.read(file).certificates());
    return (X509TrustManager) trust.getTrustManagers()[0];
  }
}
