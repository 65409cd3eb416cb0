package lantern.base.access;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.ConfigException;
import lantern.base.config.SmallFiles;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.jspecify.annotations.Nullable;

/**
 * What a key file held at one moment. No error quotes it.
 *
 * @param latin1 the bytes, one to a character
 */
record KeyBytes(KeyFile file, String latin1) {
  private static final System.Logger LOG = System.getLogger(KeyBytes.class.getName());

  /** RFC 7518, section 3.2: an HS256 key is at least as long as the hash. */
  private static final int SECRET_MIN_BYTES = 32;

  static KeyBytes read(KeyFile file) {
    try {
      return new KeyBytes(file, new String(SmallFiles.read(file.path()), ISO_8859_1));
    } catch (IOException e) {
      throw file.mistake(String.valueOf(e.getMessage()));
    }
  }

  ConfigException mistake(String cause) {
    return file.mistake(cause);
  }

  byte[] secret() {
    if (latin1.contains("-----BEGIN ")) {
      throw mistake("is a PEM file, which as an HMAC secret is unsafe; use public_key_file");
    }
    // Text that was saved on Windows ends its line with two bytes. Any other byte is the secret's.
    String newline = latin1.matches("\\p{Print}*\r\n") ? "\r\n" : "\n";
    String secret =
        latin1.endsWith(newline) ? latin1.substring(0, latin1.length() - newline.length()) : latin1;
    if (secret.length() < SECRET_MIN_BYTES) {
      throw mistake("a secret needs at least 32 bytes; `openssl rand -hex 32` makes one");
    }
    if (secret.matches("[\\p{Print}\\s]*\\s")) {
      LOG.log(WARNING, "{0} ends in white space, which counts as part of the secret", file.path());
    }
    if (secret.startsWith("\u00EF\u00BB\u00BF")) {
      LOG.log(
          WARNING,
          "{0} starts with a byte order mark, which counts as part of the secret",
          file.path());
    }
    return secret.getBytes(ISO_8859_1);
  }

  List<X509Certificate> certificates() {
    return Pem.all(this, "certificate", Pem::certificate);
  }

  List<PublicKey> publicKeys() {
    return Pem.all(this, "public key or certificate", Pem::publicKey);
  }

  PrivateKey privateKey() {
    return Pem.all(this, "unencrypted private key", Pem::privateKey).getFirst();
  }

  /** A rotation replaces two files, and between the two writes they do not match. */
  PrivateKey privateKeyOf(X509Certificate certificate) {
    PrivateKey key = privateKey();
    if (!(key instanceof RSAKey || key instanceof ECKey)) throw mistake("must be EC or RSA");
    if (!isPair(key, certificate.getPublicKey())) {
      throw mistake("is not the key of the certificate, which must come first in its file");
    }
    return key;
  }

  static String signatureAlgorithm(PrivateKey key) {
    return key instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA";
  }

  static boolean isPair(PrivateKey key, PublicKey publicKey) {
    try {
      var signature = Signature.getInstance(signatureAlgorithm(key));
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  @Override
  public String toString() {
    return file.path().toString();
  }

  /** A class of its own, so that Bouncy Castle is loaded only where there is a PEM file. */
  private static final class Pem {
    private static final Pattern BOUNDARY = Pattern.compile("-----(BEGIN|END) [A-Z0-9 ]+-----");

    /** Also one that an editor or a copy has damaged. */
    private static final Pattern LOOSE_BOUNDARY =
        Pattern.compile("(BEGIN|END)[^\\w\\n]+[A-Z ]*(CERTIFICATE|KEY|PARAMETERS|CRL|PKCS7)");

    /** Gives null for a block of another kind. */
    interface Converter<T> {
      @Nullable T convert(Object block) throws IOException, CertificateException;
    }

    static <T> List<T> all(KeyBytes source, String kind, Converter<T> converter) {
      var found = new ArrayList<T>();
      try {
        // The parser takes any line that it does not know for a comment, and so a whole block whose
        // first line has more on it, such as a byte order mark or the end of the block before.
        String text = BOUNDARY.matcher(source.latin1).replaceAll("\n$0\n");
        var parser = new PEMParser(new StringReader(text));
        int blocks = 0;
        for (Object block; (block = parser.readObject()) != null; blocks++) {
          T converted = converter.convert(block);
          if (converted != null) found.add(converted);
        }
        if (LOOSE_BOUNDARY.matcher(text).results().count() > 2L * blocks) {
          throw new IOException("a block was passed over");
        }
      } catch (IOException | CertificateException | RuntimeException e) {
        throw source.mistake("is damaged or cut short; expected a PEM " + kind);
      }
      if (found.isEmpty()) throw source.mistake("holds no PEM " + kind);
      return found;
    }

    static @Nullable X509Certificate certificate(Object block) throws CertificateException {
      return block instanceof X509CertificateHolder holder
          ? new JcaX509CertificateConverter().getCertificate(holder)
          : null;
    }

    static @Nullable PublicKey publicKey(Object block) throws IOException {
      return switch (block) {
        case SubjectPublicKeyInfo key -> new JcaPEMKeyConverter().getPublicKey(key);
        case X509CertificateHolder holder -> publicKey(holder.getSubjectPublicKeyInfo());
        default -> null;
      };
    }

    static @Nullable PrivateKey privateKey(Object block) throws IOException {
      return switch (block) {
        case PrivateKeyInfo key -> new JcaPEMKeyConverter().getPrivateKey(key);
        case PEMKeyPair pair -> privateKey(pair.getPrivateKeyInfo());
        default -> null;
      };
    }
  }
}
