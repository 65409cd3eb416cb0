package lantern.lab.dev.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import lantern.base.access.Authority;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import lantern.lab.dev.DevLayout;

/** One generation of every key in a cluster: an authority, its certificates, and a token signer. */
final class Keys {
  private final Path folder;
  private final String authorityCert;
  private final Authority authority;
  private final String signerPublicKey;
  private final String token;

  /** It has a {@code sub} and no {@code iat}. */
  final String undatedToken;

  Keys(Path folder, String name) throws GeneralSecurityException, IOException {
    this.folder = folder;
    var root = Authority.create();
    authorityCert = root.cert();
    authority =
        new Authority(write(name + "-ca.pem", root.cert()), write(name + "-ca.key", root.key()));
    var signer = authority.issue(List.of("signer"));
    signerPublicKey = publicKey(write(name + "-signer.pem", signer.cert()).path());
    var all = List.of("*");
    var grant =
        new Grant(all, all, all, true, Instant.now().plus(Duration.ofHours(1)).toEpochMilli());
    var mint = Mint.ofPrivateKey(write(name + "-signer.key", signer.key()), Config.Parties.ANY);
    token = mint.token(grant);
    undatedToken = mint.token(grant, Map.of("sub", "undated"));
  }

  static DevLayout secure(DevLayout plan) {
    return plan.withSetting("auth", "{public_key_file: signers.pem}")
        .withSetting("client_tls", "{cert: client.pem, key: client.key}")
        .withSetting("peer_tls", "{ca: ca.pem, cert: peer.pem, key: peer.key}");
  }

  String token() {
    return token;
  }

  /** Has the replicas trust this generation, the others given, and no more. */
  void trust(Keys... others) throws IOException {
    write("ca.pem", all(keys -> keys.authorityCert, others));
    write("signers.pem", all(keys -> keys.signerPublicKey, others));
  }

  /** Has the replicas show certificates of this generation. */
  void present() throws GeneralSecurityException, IOException {
    for (var use : List.of("client", "peer")) {
      var issued = authority.issue(List.of("127.0.0.1"));
      write(use + ".key", issued.key());
      write(use + ".pem", issued.cert());
    }
  }

  /** For a client that trusts this generation and the others given. */
  SSLContext clientContext(Keys... others) throws GeneralSecurityException, IOException {
    return Authority.trusting(write("clients-ca.pem", all(keys -> keys.authorityCert, others)));
  }

  private String all(Function<Keys, String> part, Keys... others) {
    return Stream.concat(Stream.of(this), Stream.of(others)).map(part).collect(joining());
  }

  private KeyFile write(String name, String text) throws IOException {
    var draft = Files.writeString(folder.resolve("key.draft"), text);
    return new KeyFile(Files.move(draft, folder.resolve(name), ATOMIC_MOVE), name);
  }

  private static String publicKey(Path certificate) throws GeneralSecurityException, IOException {
    try (var in = Files.newInputStream(certificate)) {
      var key = CertificateFactory.getInstance("X.509").generateCertificate(in).getPublicKey();
      return "-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----\n"
          .formatted(Base64.getMimeEncoder().encodeToString(key.getEncoded()));
    }
  }
}
