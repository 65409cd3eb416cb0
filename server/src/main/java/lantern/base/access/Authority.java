package lantern.base.access;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.ConfigException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A private certificate authority, for a cluster whose operator has none. Keys are P-256. */
public final class Authority {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(365);
  private static final Duration CLOCK_SKEW = Duration.ofHours(1);
  private static final String NAME_PREFIX = "CN=Lantern authority ";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A certificate and its private key, as PEM. */
  public record Issued(String cert, String key) {
    @Override
    public String toString() {
      return cert;
    }
  }

  /**
   * A certificate from this cluster's authority.
   *
   * @param isCurrent false if that authority has since been replaced
   */
  public record Known(List<String> hosts, boolean isCurrent) {}

  private final List<X509Certificate> trusted;
  private final X509Certificate certificate;
  private final PrivateKey key;

  /** Signs as the certificate in the file whose key that is. */
  public Authority(KeyFile cert, KeyFile key) {
    this(KeyBytes.read(cert), KeyBytes.read(key));
  }

  Authority(KeyBytes cert, KeyBytes key) {
    PrivateKey signer = key.privateKey();
    this.trusted = cert.certificates();
    this.certificate =
        trusted.stream()
            .filter(one -> KeyBytes.isPair(signer, one.getPublicKey()))
            .findFirst()
            .orElseThrow(() -> key.mistake("is not the EC or RSA key of any authority in " + cert));
    this.key = key.privateKeyOf(certificate);
  }

  /** For a client that trusts the authorities in this file, as it changes, and no others. */
  public static SSLContext trusting(KeyFile file) throws GeneralSecurityException, IOException {
    var context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {new TrustedFile(file)}, null);
    return context;
  }

  /** A secret for {@code hmac_secret_file}. */
  public static String newSecret() {
    return randomHex(32) + "\n";
  }

  /** A key for {@code admin_key}, with its public half in place of a certificate. */
  public static Issued newAdminKey() throws GeneralSecurityException, IOException {
    KeyPair pair = newKeyPair();
    return new Issued(pem(pair.getPublic()), privatePem(pair));
  }

  public static Issued create() throws GeneralSecurityException, IOException {
    KeyPair pair = newKeyPair();
    // A name of its own, so that a file can hold the old and the new authority during a rotation.
    var name = new X500Name(NAME_PREFIX + randomHex(4));
    var builder =
        builder(name, name, pair.getPublic(), AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Issued(sign(builder, pair.getPrivate()), privatePem(pair));
  }

  /**
   * Suits both ends of a connection.
   *
   * @param names host names, addresses or replica ids, the first of them the subject
   */
  public Issued issue(List<String> names) throws GeneralSecurityException, IOException {
    return issue(names, KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
  }

  /** Suits a client port on these hosts, and no peer accepts it. */
  public Issued issueForBrowsers(List<String> hosts) throws GeneralSecurityException, IOException {
    return issue(withProxiesName(hosts), KeyPurposeId.id_kp_serverAuth);
  }

  /** The same for the key of the certificate in that file, so that only that file changes. */
  public String reissueForBrowsers(KeyFile cert, List<String> hosts)
      throws GeneralSecurityException, IOException {
    PublicKey subject = KeyBytes.read(cert).certificates().getFirst().getPublicKey();
    return certify(subject, withProxiesName(hosts), KeyPurposeId.id_kp_serverAuth);
  }

  /**
   * Empty unless those files are a pair, whose certificate was signed by this authority, or by
   * another from {@link #create} that is in its file or in {@code formerFile}.
   */
  public Optional<Known> recognize(KeyFile cert, KeyFile key, KeyFile formerFile) {
    try {
      X509Certificate issued = KeyBytes.read(cert).certificates().getFirst();
      KeyBytes.read(key).privateKeyOf(issued);
      boolean isCurrent = CertificateChains.hasSigned(certificate, issued);
      var former = Stream.of(formerFile).flatMap(it -> KeyBytes.read(it).certificates().stream());
      boolean isKnown =
          isCurrent
              || (isFromInit(issued)
                  && Stream.concat(trusted.stream(), former)
                      .anyMatch(it -> CertificateChains.hasSigned(it, issued)));
      return isKnown ? Optional.of(new Known(HostNames.in(issued), isCurrent)) : Optional.empty();
    } catch (ConfigException notSo) {
      return Optional.empty();
    }
  }

  /** Whether its issuer has the kind of name that {@link #create} gives. */
  static boolean isFromInit(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().getName().startsWith(NAME_PREFIX);
  }

  private static List<String> withProxiesName(List<String> hosts) {
    return Stream.concat(hosts.stream(), Stream.of(PeerTls.CLIENT_NAME)).toList();
  }

  Issued issue(List<String> names, KeyPurposeId... purposes)
      throws GeneralSecurityException, IOException {
    KeyPair pair = newKeyPair();
    return new Issued(certify(pair.getPublic(), names, purposes), privatePem(pair));
  }

  private String certify(PublicKey subject, List<String> names, KeyPurposeId... purposes)
      throws GeneralSecurityException, IOException {
    var issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    var alternatives = names.stream().distinct().map(Authority::name).toArray(GeneralName[]::new);
    var builder =
        builder(issuer, new X500Name("CN=" + names.getFirst()), subject, CERTIFICATE_LIFE)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternatives))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    return sign(builder, key);
  }

  private static GeneralName name(String name) {
    boolean isAddress = NetUtil.createByteArrayFromIpAddressString(name) != null;
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, name);
  }

  @SuppressWarnings("JavaUtilDate") // The library takes no Instant.
  private static X509v3CertificateBuilder builder(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    Date from = Date.from(now.minus(CLOCK_SKEW));
    return new JcaX509v3CertificateBuilder(
            issuer, new BigInteger(127, RANDOM), from, Date.from(now.plus(life)), subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static String sign(X509v3CertificateBuilder builder, PrivateKey signer)
      throws GeneralSecurityException, IOException {
    try {
      var signature =
          new JcaContentSignerBuilder(KeyBytes.signatureAlgorithm(signer)).build(signer);
      return pem(builder.build(signature));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String privatePem(KeyPair pair) throws IOException {
    return pem(new JcaPKCS8Generator(pair.getPrivate(), null));
  }

  private static String pem(Object block) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(block);
    }
    return text.toString();
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String randomHex(int lengthBytes) {
    byte[] bytes = new byte[lengthBytes];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
