package lantern.base.access;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static lantern.base.access.HostNames.DNS_NAME;
import static lantern.base.access.HostNames.IP_ADDRESS;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;

/** Matches certificates to replicas by their subject alternative names, as RFC 9525 does. */
final class CertifiedPeers implements PeerTls {
  private final Supplier<TlsContexts.ForPeers> contexts;
  private volatile Map<ReplicaId, String> peerHosts = Map.of();

  CertifiedPeers(Supplier<TlsContexts.ForPeers> contexts, List<Config.Replica> replicas) {
    this.contexts = contexts;
    list(replicas);
  }

  void list(List<Config.Replica> replicas) {
    peerHosts =
        replicas.stream()
            .collect(toUnmodifiableMap(Config.Replica::id, r -> r.peer().getHostString()));
  }

  @Override
  public SslHandler dialling(ByteBufAllocator allocator) {
    return contexts.get().dialling().newHandler(allocator);
  }

  @Override
  public SslHandler accepting(ByteBufAllocator allocator) {
    return contexts.get().accepting().newHandler(allocator);
  }

  @Override
  public boolean names(SSLSession session, ReplicaId id) {
    String host = peerHosts.get(id);
    return host != null && names(alternativeNames(session), id, host);
  }

  @Override
  public boolean allowsGateway(SSLSession session) {
    return isGateway(alternativeNames(session)) || namesAny(session);
  }

  @Override
  public boolean isOfAnyReplica(SSLSession session) {
    var names = alternativeNames(session);
    return !names.isEmpty() && !isGateway(names);
  }

  /** With a dot in its id, any host that the authority has signed for could call. */
  @Override
  public boolean allowsRollCall(SSLSession session, ReplicaId id) {
    var names = alternativeNames(session);
    boolean namesId = !id.name().contains(".") && names.contains(List.of(DNS_NAME, id.name()));
    return (namesId && !isGateway(names)) || namesAny(session);
  }

  /**
   * Throws if peers that have this config would refuse a process's own certificate for its names.
   *
   * @param self empty for a gateway
   */
  static void requireNamed(KeyBytes file, Optional<ReplicaId> self, List<Config.Replica> replicas) {
    var names = alternativeNames(file.certificates().getFirst());
    if (self.isEmpty() && isGateway(names)) return;
    for (var replica : replicas) {
      boolean mayBeOwn = self.map(replica.id()::equals).orElse(true);
      if (mayBeOwn && names(names, replica.id(), replica.peer().getHostString())) return;
    }
    throw file.mistake(
        "does not name %s, so peers would refuse it; check its subject alternative names"
            .formatted(self.map(ReplicaId::name).orElse(GATEWAY_NAME)));
  }

  private static boolean names(Collection<List<?>> names, ReplicaId id, String host) {
    return !isGateway(names) && names.stream().anyMatch(name -> matches(name, id, host));
  }

  private boolean namesAny(SSLSession session) {
    return peerHosts.keySet().stream().anyMatch(id -> names(session, id));
  }

  private static boolean isGateway(Collection<List<?>> names) {
    return names.contains(List.of(DNS_NAME, GATEWAY_NAME));
  }

  private static Collection<List<?>> alternativeNames(SSLSession session) {
    try {
      return alternativeNames((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return List.of();
    }
  }

  /** None if the certificate is not for a peer. */
  private static Collection<List<?>> alternativeNames(X509Certificate certificate) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names == null || !CertificateChains.suitsPeers(certificate) ? List.of() : names;
    } catch (CertificateParsingException e) {
      return List.of();
    }
  }

  private static boolean matches(List<?> kindAndName, ReplicaId id, String host) {
    if (!(kindAndName.get(1) instanceof String name)) return false;
    byte[] hostAddress = NetUtil.createByteArrayFromIpAddressString(host);
    return switch ((Integer) kindAndName.getFirst()) {
      case DNS_NAME ->
          name.equalsIgnoreCase(id.name()) || (hostAddress == null && HostNames.covers(name, host));
      case IP_ADDRESS -> hostAddress != null && HostNames.isAddress(name, hostAddress);
      default -> false;
    };
  }
}
