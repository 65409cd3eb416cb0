package lantern.base.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;

/** A config's folder with a clock of its own. Signs tokens without the library under test. */
final class TestKeyFolder {
  static final long NOW_SECONDS = 1_800_000_000;

  final Path dir;
  private Instant now = Instant.ofEpochSecond(NOW_SECONDS);

  TestKeyFolder(Path dir) {
    this.dir = dir;
  }

  void write(String name, String contents) throws IOException {
    Files.writeString(dir.resolve(name), contents);
  }

  Security open(String auth, String clientTls, String peerTls) throws IOException {
    return open(auth, clientTls, peerTls, Optional.empty());
  }

  Security open(String auth, String clientTls, String peerTls, Optional<ReplicaId> self)
      throws IOException {
    write(
        "lantern.yaml",
        """
        auth: %s
        client_tls: %s
        peer_tls: %s
        cluster: test
        regions:
          lisbon:
            - {id: lisbon-1, client: "a:1", peer: "one.peers.example:2", admin: "a:3"}
            - {id: lisbon-2, client: "b:1", peer: "10.0.0.2:2", admin: "b:3"}
            - {id: lisbon-3, client: "c:1", peer: "[::3]:2", admin: "c:3"}
        """
            .formatted(auth, clientTls, peerTls));
    InstantSource time = () -> now;
    return new Security(
        Config.load(dir.resolve("lantern.yaml")), self, time.withZone(ZoneOffset.UTC));
  }

  void pass(Duration time) {
    now = now.plus(time);
  }

  /** A file is taken up once it has been seen twice. */
  static void settle(Security security) {
    security.refresh();
    security.refresh();
  }

  static String hs256(String secret, String header, String claims) throws GeneralSecurityException {
    String signed = encode(header.getBytes(UTF_8)) + "." + encode(claims.getBytes(UTF_8));
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
    return signed + "." + encode(mac.doFinal(signed.getBytes(UTF_8)));
  }

  static String signed(KeyPair pair, String keyId, String claims) throws GeneralSecurityException {
    boolean rsa = pair.getPublic().getAlgorithm().equals("RSA");
    String header = "{\"alg\":\"%s\",\"kid\":\"%s\"}".formatted(rsa ? "RS256" : "ES256", keyId);
    String signed = encode(header.getBytes(UTF_8)) + "." + encode(claims.getBytes(UTF_8));
    var signature = Signature.getInstance(rsa ? "SHA256withRSA" : "SHA256withECDSAinP1363Format");
    signature.initSign(pair.getPrivate());
    signature.update(signed.getBytes(UTF_8));
    return signed + "." + encode(signature.sign());
  }

  static KeyPair keyPair(String algorithm, int bits) throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bits);
    return generator.generateKeyPair();
  }

  static String pem(PublicKey key) {
    return pem("PUBLIC KEY", key.getEncoded());
  }

  static String pem(String kind, byte[] der) {
    String body = Base64.getMimeEncoder().encodeToString(der);
    return "-----BEGIN " + kind + "-----\n" + body + "\n-----END " + kind + "-----\n";
  }

  static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
