package lantern.base.access;

import io.netty.handler.ssl.SslContext;
import java.security.interfaces.RSAKey;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.Config.Identity;
import lantern.base.config.Config.MutualTls;
import lantern.base.config.Config.TokenKeys;

/** A replica's keys and certificates, kept up to date with their files. Safe on any thread. */
public final class Security implements AutoCloseable {
  /** Begins a trouble with the certificate that is in use. */
  public static final String CLIENTS_REFUSE = "clients would refuse its client_tls certificate: ";

  private static final Duration REFRESH_EVERY = Duration.ofSeconds(1);

  private final List<KeySource<?>> sources = new ArrayList<>();
  private final List<KeySource<Verifiers>> tokenKeys = new ArrayList<>();
  private final Map<String, Supplier<Instant>> expiries = new TreeMap<>();
  private final Access access;
  private final Clock clock;
  private final Optional<String> clientHost;
  private final Optional<KeySource<TlsContexts.ForClients>> clientKeys;
  private final Optional<KeySource<TlsContexts.ForPeers>> peerKeys;
  private final Optional<PeerTls> peerTls;
  private volatile List<Config.Replica> replicas;

  // Two threads, so that a slow key server does not hold up the files.
  private final ScheduledExecutorService refresher =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("keys-", 0).daemon().factory());

  Security(Config config, Optional<ReplicaId> self, Clock clock) {
    access = config.auth().<Access>map(auth -> tokens(auth, clock)).orElse(Access.OFF);
    this.clock = clock;
    clientHost =
        config.replicas().stream()
            .filter(replica -> self.equals(Optional.of(replica.id())))
            .map(replica -> replica.client().getHostString())
            .findFirst();
    clientKeys = config.clientTls().map(this::followClientTls);
    replicas = config.replicas();
    peerKeys = config.peerTls().map(tls -> followPeerTls(tls, self));
    peerTls = peerKeys.map(keys -> new CertifiedPeers(keys::get, replicas));
  }

  /** Throws {@link lantern.base.config.ConfigException} if a key file is missing or wrong. */
  public static Security open(Config config, ReplicaId self) {
    return open(config, Optional.of(self));
  }

  /** The same for a gateway, which may have any replica's certificate. */
  public static Security open(Config config) {
    return open(config, Optional.empty());
  }

  private static Security open(Config config, Optional<ReplicaId> self) {
    var security = new Security(config, self, Clock.systemUTC());
    long millis = REFRESH_EVERY.toMillis();
    for (KeySource<?> source : security.sources) {
      security.refresher.scheduleWithFixedDelay(
          source::refresh, millis, millis, TimeUnit.MILLISECONDS);
    }
    return security;
  }

  /** Certificates are matched to this config's replicas from now on. */
  public void adopt(Config config) {
    replicas = config.replicas();
    if (peerTls.orElse(null) instanceof CertifiedPeers peers) peers.list(replicas);
  }

  public Access access() {
    return access;
  }

  /** Ask the supplier again for each connection. */
  public Optional<Supplier<SslContext>> clientTls() {
    return clientKeys.map(keys -> () -> keys.get().accepting());
  }

  public Optional<PeerTls> peerTls() {
    return peerTls;
  }

  /** False until a key server has answered once: every token would be refused. */
  public boolean hasKeys() {
    return sources.stream().allMatch(KeySource::hasKeys);
  }

  /** Why new keys could not replace the last good ones, and why clients would refuse these. */
  public List<String> troubles() {
    var unloaded = sources.stream().flatMap(source -> source.trouble().stream());
    return Stream.concat(unloaded, clientsDoubt().stream()).toList();
  }

  private Optional<String> clientsDoubt() {
    var authorities = peerKeys.map(keys -> keys.get().authorities()).orElse(List.of());
    return clientKeys
        .flatMap(it -> ClientDoubts.about(it.get().own(), clientHost, authorities, clock.instant()))
        .map(CLIENTS_REFUSE::concat);
  }

  /** The {@link Fingerprints} of all that may sign tokens or peers' certificates, in order. */
  public List<String> trustedKeys() {
    var authorities =
        peerKeys.stream()
            .flatMap(keys -> keys.get().authorities().stream())
            .map(it -> Fingerprints.of("authority", it.getPublicKey().getEncoded()));
    var signers = tokenKeys.stream().flatMap(keys -> keys.get().fingerprints().stream());
    return Stream.concat(signers, authorities).distinct().sorted().toList();
  }

  public boolean hasRsaKeyForClients() {
    return clientKeys.filter(it -> it.get().own().getPublicKey() instanceof RSAKey).isPresent();
  }

  /** When the certificates now in use run out, by setting. */
  public Map<String, Instant> certificateExpiries() {
    var now = new TreeMap<String, Instant>();
    expiries.forEach((setting, expiry) -> now.put(setting, expiry.get()));
    return now;
  }

  void refresh() {
    sources.forEach(KeySource::refresh);
  }

  @Override
  public void close() {
    refresher.shutdownNow();
  }

  private Tokens tokens(Config.Auth auth, Clock clock) {
    var adminKeys =
        auth.adminKey().map(it -> tokenKeys(new TokenKeys.PublicKeys(it.publicHalf()), clock));
    return new Tokens(tokenKeys(auth.keys(), clock), adminKeys.orElse(null), auth.parties(), clock);
  }

  private KeySource<Verifiers> tokenKeys(TokenKeys keys, Clock clock) {
    KeySource<Verifiers> source =
        switch (keys) {
          case TokenKeys.HmacSecret secret -> new KeyFiles<>(secret::files, Verifiers::ofSecrets);
          case TokenKeys.PublicKeys(var file) ->
              new KeyFiles<>(List.of(file), read -> Verifiers.ofPublicKeys(read.getFirst()));
          case TokenKeys.Jwks(var url) -> new KeyServer(url, clock);
        };
    tokenKeys.add(source);
    return follow(source);
  }

  private KeySource<TlsContexts.ForClients> followClientTls(Identity identity) {
    var files =
        follow(
            new KeyFiles<>(
                List.of(identity.cert(), identity.key()),
                read -> TlsContexts.forClients(read.get(0), read.get(1))));
    expiries.put("client_tls", () -> files.get().expiry());
    return files;
  }

  private KeySource<TlsContexts.ForPeers> followPeerTls(MutualTls tls, Optional<ReplicaId> self) {
    var files =
        follow(
            new KeyFiles<>(
                List.of(tls.ca(), tls.identity().cert(), tls.identity().key()),
                read -> TlsContexts.forPeers(read.get(0), read.get(1), read.get(2)),
                read -> {
                  CertificateChains.requireAccepted(read.get(1), read.get(0));
                  CertifiedPeers.requireNamed(read.get(1), self, replicas);
                }));
    expiries.put("peer_tls", () -> files.get().expiry());
    return files;
  }

  private <T> KeySource<T> follow(KeySource<T> source) {
    sources.add(source);
    return source;
  }
}
