package lantern.base.access;

import static lantern.base.access.TestKeyFolder.settle;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import lantern.OutsideFaultModel;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.ConfigException;
import org.bouncycastle.asn1.ASN1UTCTime;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsTest {
  private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;

  private TestKeyFolder folder;
  private Authority ours;

  @BeforeEach
  void makeAnAuthority(@TempDir Path dir) throws Exception {
    folder = new TestKeyFolder(dir);
    ours = authority("ca");
  }

  @ParameterizedTest
  @CsvSource({
    "LISBON-1, lisbon-1",
    "one.peers.example, lisbon-1",
    "*.peers.example, lisbon-1",
    "10.0.0.2, lisbon-2",
    "0:0:0:0:0:0:0:3, lisbon-3",
    "*.example, ''",
    "*.0.0.2, ''",
    "lisbon-9, ''"
  })
  void aCertificateNamesAReplicaByItsIdOrPeerHost(String name, String replica) throws Exception {
    PeerTls tls = peer(ours, name);
    SslHandler dialling = tls.dialling(ALLOCATOR);
    SslHandler accepting = tls.accepting(ALLOCATOR);

    assertTrue(handshake(dialling, accepting));

    for (SslHandler end : List.of(dialling, accepting)) {
      var named =
          Stream.of("lisbon-1", "lisbon-2", "lisbon-3", "lisbon-9")
              .filter(id -> tls.names(end.engine().getSession(), new ReplicaId(id)));
      assertEquals(replica, String.join(",", named.toList()));
    }
  }

  @Test
  void refusesAnotherAuthorityAtEitherEndAndAClientWithNoCertificate() throws Exception {
    PeerTls member = peer(ours, "lisbon-1");
    PeerTls stranger = peer(authority("other"), "lisbon-2");
    SslContext anonymous =
        SslContextBuilder.forClient()
            .trustManager(folder.dir.resolve("ca.pem").toFile())
            .endpointIdentificationAlgorithm(null)
            .build();

    assertFalse(handshake(stranger.dialling(ALLOCATOR), member.accepting(ALLOCATOR)));
    assertFalse(handshake(member.dialling(ALLOCATOR), stranger.accepting(ALLOCATOR)));
    assertFalse(handshake(anonymous.newHandler(ALLOCATOR), member.accepting(ALLOCATOR)));
  }

  @Test
  void aNewFileOfAuthoritiesThatWouldRefuseEveryPeerLeavesTheOldInUse() throws Exception {
    PeerTls other = peer(ours, "lisbon-2");
    install(ours.issue(List.of("lisbon-1")));
    try (var security = folder.open("none", "none", "{ca: ca.pem, cert: cert.pem, key: key.pem}")) {
      folder.write("ca.pem", Authority.create().cert());
      TestKeyFolder.settle(security);

      var accepting = security.peerTls().orElseThrow().accepting(ALLOCATOR);
      assertTrue(handshake(other.dialling(ALLOCATOR), accepting));
    }
  }

  /** One of each kind that {@code init} has made, and one from an operator's own tools. */
  @Test
  void aCertificateForBrowsersNamesNoPeerAtEitherEnd() throws Exception {
    PeerTls member = peer(ours, "lisbon-2");
    String host = "one.peers.example";
    var withBothUses = ours.issue(List.of(host, "client.lantern.invalid", PeerTls.GATEWAY_NAME));
    for (var issued :
        List.of(
            ours.issue(List.of(host, "client.lantern.invalid")),
            withBothUses,
            ours.issueForBrowsers(List.of(host)),
            ours.issue(List.of(host), KeyPurposeId.id_kp_serverAuth))) {
      install(issued);
      var cert = folder.dir.resolve("cert.pem").toFile();
      var key = folder.dir.resolve("key.pem").toFile();
      var server = SslContextBuilder.forServer(cert, key).build();
      var client =
          SslContextBuilder.forClient()
              .keyManager(cert, key)
              .trustManager(folder.dir.resolve("ca.pem").toFile())
              .endpointIdentificationAlgorithm(null)
              .build();
      SslHandler dialling = member.dialling(ALLOCATOR);
      SslHandler accepting = member.accepting(ALLOCATOR);
      assertTrue(handshake(dialling, server.newHandler(ALLOCATOR)));
      boolean hasCalled = handshake(client.newHandler(ALLOCATOR), accepting);

      for (SslHandler end : hasCalled ? List.of(dialling, accepting) : List.of(dialling)) {
        assertFalse(member.names(end.engine().getSession(), new ReplicaId("lisbon-1")));
        assertFalse(member.allowsGateway(end.engine().getSession()));
      }
    }
  }

  @Test
  void aChainIsReadWholeHoweverItsFilesWereSavedAndJoined() throws Exception {
    String own = ours.issue(List.of("a.example")).cert();
    String root = Files.readString(folder.dir.resolve("ca.pem"));
    for (String chain :
        List.of(
            own.strip() + root,
            ("\uFEFF" + own + "\uFEFF" + root).replace("\n", "\r\n"),
            own + root.indent(2),
            (own + root).replace("\n", " "),
            "subject=a.example\n" + own + "\nsubject=root\n" + root)) {
      folder.write("cert.pem", chain);
      assertEquals(2, certificates().size(), chain);
    }
    for (String damaged :
        List.of(root.substring(1), root.substring(40), root.replace("--", "\u2013"))) {
      folder.write("cert.pem", own + damaged);
      String message = assertThrows(ConfigException.class, this::certificates).getMessage();
      assertTrue(message.contains("is damaged or cut short"), message);
    }
  }

  private List<X509Certificate> certificates() {
    return KeyBytes.read(new KeyFile(folder.dir.resolve("cert.pem"), "cert")).certificates();
  }

  @Test
  void takesUpANewCertificateOnlyOnceItsKeyHasComeToo() throws Exception {
    install(ours.issue(List.of("old.example")));
    Security security = openForClients();
    var contexts = security.clientTls().orElseThrow();
    SslContext old = contexts.get();
    Authority.Issued fresh = ours.issue(List.of("new.example"));

    folder.write("cert.pem", fresh.cert());
    settle(security);
    assertSame(old, contexts.get());
    assertTrue(security.troubles().getFirst().contains("is not the key of the certificate"));

    folder.write("key.pem", fresh.key());
    settle(security);
    assertNotSame(old, contexts.get());
    assertEquals(List.of(), security.troubles());
  }

  /**
   * Under one key and nonce, equal stretches of two payloads are encrypted alike. SECURITY.md warns
   * of it.
   */
  @Test
  @EnabledIfSystemProperty(named = "mayFork", matches = "true", disabledReason = "it forks the JVM")
  @OutsideFaultModel("revert-repeats-tls-nonces")
  void aSenderThatGoesBackToASnapshotOfItsMemoryUsesNoKeystreamTwice() throws Exception {
    SslHandler sender = peer(ours, "lisbon-1").dialling(ALLOCATOR);
    assertTrue(handshake(sender, peer(ours, "lisbon-2").accepting(ALLOCATOR)));
    Path[] records = {folder.dir.resolve("first"), folder.dir.resolve("second")};
    seal(sender, 0, records[0]);

    Twin.run(() -> seal(sender, 1, records[1]));
    seal(sender, 2, records[0]);

    assertFalse(
        Arrays.equals(
            Files.readAllBytes(records[0]), 64, 128, Files.readAllBytes(records[1]), 64, 128));
  }

  @Test
  void aFileCutAnywhereIsNamedAndNeverQuoted() throws Exception {
    Authority.Issued issued = ours.issue(List.of("a.example"));
    install(issued);
    for (int length = 0; length < issued.key().indexOf("-----END"); length += 7) {
      folder.write("key.pem", issued.key().substring(0, length));

      String message = assertThrows(ConfigException.class, this::openForClients).getMessage();

      assertTrue(message.matches(".*yaml:2: client_tls.key: .*key.pem: [a-zA-Z ;]+"), message);
    }
  }

  @Test
  void readsACertificateAndKeyFromOneFileSavedOnWindows() throws Exception {
    Authority.Issued issued = ours.issue(List.of("a.example"));
    folder.write("both.pem", "\uFEFF" + (issued.key() + issued.cert()).replace("\n", "\r\n"));

    Security security = folder.open("none", "{cert: both.pem, key: both.pem}", "none");

    assertTrue(security.clientTls().orElseThrow().get().isServer());
  }

  @Test
  void aChainThatIsBrokenOrOutOfOrderIsRefusedWithTheCause() throws Exception {
    Authority.Issued issued = ours.issue(List.of("a.example"));
    String root = Files.readString(folder.dir.resolve("ca.pem"));
    install(issued);
    folder.write("cert.pem", issued.cert() + issued.cert() + root);
    assertTrue(openForClients().clientTls().isPresent());

    for (String chain : List.of(issued.cert() + Authority.create().cert(), root + issued.cert())) {
      folder.write("cert.pem", chain);
      String message = assertThrows(ConfigException.class, this::openForClients).getMessage();
      assertTrue(message.contains("broken chain: certificate 2 did not sign"), message);
    }
  }

  @Test
  void aCertificateMustAllowEachUseThatItIsPutTo() throws Exception {
    installSelfSigned(KeyPurposeId.id_kp_serverAuth);
    assertTrue(openForClients().clientTls().isPresent());
    var asPeer =
        assertThrows(
            ConfigException.class,
            () -> folder.open("none", "none", "{ca: cert.pem, cert: cert.pem, key: key.pem}"));
    assertTrue(asPeer.getMessage().contains("key usage lacks clientAuth"), asPeer.getMessage());

    installSelfSigned(KeyPurposeId.id_kp_clientAuth);
    String message = assertThrows(ConfigException.class, this::openForClients).getMessage();
    assertTrue(message.contains("key usage lacks serverAuth"), message);
  }

  private static Path seal(SslHandler sender, int lastByte, Path file) throws IOException {
    var record = ByteBuffer.allocate(1000);
    sender.engine().wrap(ByteBuffer.allocate(200).put(199, (byte) lastByte), record);
    return Files.write(file, Arrays.copyOf(record.array(), record.position()));
  }

  private void installSelfSigned(KeyPurposeId use) throws Exception {
    KeyPair pair = TestKeyFolder.keyPair("EC", 256);
    var name = new X500Name("CN=a.example");
    var certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                new Time(new ASN1UTCTime("200101000000Z")),
                new Time(new ASN1UTCTime("490101000000Z")),
                name,
                pair.getPublic())
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(use))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()));
    folder.write("cert.pem", TestKeyFolder.pem("CERTIFICATE", certificate.getEncoded()));
    folder.write("key.pem", TestKeyFolder.pem("PRIVATE KEY", pair.getPrivate().getEncoded()));
  }

  private Authority authority(String name) throws Exception {
    Authority.Issued root = Authority.create();
    return new Authority(
        new KeyFile(Files.writeString(folder.dir.resolve(name + ".pem"), root.cert()), name),
        new KeyFile(Files.writeString(folder.dir.resolve(name + ".key"), root.key()), name));
  }

  private void install(Authority.Issued issued) throws Exception {
    folder.write("cert.pem", issued.cert());
    folder.write("key.pem", issued.key());
  }

  private Security openForClients() throws Exception {
    return folder.open("none", "{cert: cert.pem, key: key.pem}", "none");
  }

  /** Trusts our authority, whoever signed its own certificate. */
  private PeerTls peer(Authority signer, String name) throws Exception {
    install(signer.issue(List.of(name)));
    return folder
        .open("none", "none", "{ca: ca.pem, cert: cert.pem, key: key.pem}")
        .peerTls()
        .orElseThrow();
  }

  private static boolean handshake(SslHandler dialling, SslHandler accepting) {
    var ends = List.of(new EmbeddedChannel(dialling), new EmbeddedChannel(accepting));
    try {
      for (int turn = 0; turn < 6; turn++) {
        for (Object bytes; (bytes = ends.get(turn % 2).readOutbound()) != null; ) {
          ends.get(1 - turn % 2).writeInbound(bytes);
        }
      }
    } catch (DecoderException refused) {
      return false;
    }
    return dialling.handshakeFuture().isSuccess() && accepting.handshakeFuture().isSuccess();
  }
}
