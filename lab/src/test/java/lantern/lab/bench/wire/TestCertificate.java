package lantern.lab.bench.wire;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A self-signed certificate for localhost and 127.0.0.1. */
public final class TestCertificate {
  public static final X509Certificate CERTIFICATE;
  private static final KeyPair KEYS;

  static {
    var name = new X500Name("CN=test");
    GeneralName[] hosts = {
      new GeneralName(GeneralName.dNSName, "localhost"),
      new GeneralName(GeneralName.iPAddress, "127.0.0.1")
    };
    var from = Date.from(Instant.EPOCH);
    var to = Date.from(Instant.parse("2200-01-01T00:00:00Z"));
    try {
      KEYS = KeyPairGenerator.getInstance("EC").generateKeyPair();
      var signed =
          new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, to, name, KEYS.getPublic())
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
              .build(new JcaContentSignerBuilder("SHA384withECDSA").build(KEYS.getPrivate()));
      CERTIFICATE = new JcaX509CertificateConverter().getCertificate(signed);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new AssertionError(e);
    }
  }

  private TestCertificate() {}

  /** BoringSSL, as in a replica. */
  public static SslContextBuilder server() {
    return SslContextBuilder.forServer(KEYS.getPrivate(), CERTIFICATE)
        .sslProvider(SslProvider.OPENSSL);
  }
}
