package lantern.base.access;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLSession;
import lantern.base.cluster.ReplicaId;

/**
 * Mutual TLS between replicas. The handshake proves only that the authority signed the other end's
 * certificate, so both ends must then ask {@link #names}.
 */
public interface PeerTls {
  /** What a gateway's certificate names. No host can have this name. */
  String GATEWAY_NAME = "gateway.lantern.invalid";

  /**
   * What {@code lantern init}'s certificates for browsers name, since nginx checks all of an
   * upstream's against one name. Whatever else it names, such a certificate is no peer's.
   */
  String CLIENT_NAME = "client.lantern.invalid";

  SslHandler dialling(ByteBufAllocator allocator);

  SslHandler accepting(ByteBufAllocator allocator);

  /** The other end's certificate names this configured replica, by its id or its peer host. */
  boolean names(SSLSession session, ReplicaId id);

  /**
   * The other end's certificate names a replica that the config file lacks, by its id, or names a
   * configured one, as a wildcard for all the hosts does.
   */
  boolean allowsRollCall(SSLSession session, ReplicaId id);

  /** The other end's certificate is for a replica, though it may name none that is listed today. */
  boolean isOfAnyReplica(SSLSession session);

  /** The other end's certificate is a gateway's, or a replica's, which may do all that one may. */
  boolean allowsGateway(SSLSession session);
}
