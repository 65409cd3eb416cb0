package lantern.base.access;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;

/** Matches hosts to the subject alternative names of a certificate, as RFC 9525 does. */
public final class HostNames {
  static final int DNS_NAME = 2;
  static final int IP_ADDRESS = 7;

  private HostNames() {}

  /** Nobody calls the address that stands for all of a machine's, so that needs no name. */
  public static boolean suit(List<String> names, String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address == null) return names.stream().anyMatch(name -> covers(name, host));
    return Arrays.equals(address, new byte[address.length])
        || names.stream().anyMatch(name -> isAddress(name, address));
  }

  /** Without the name that is there for proxies. */
  static List<String> in(X509Certificate certificate) {
    try {
      var names = certificate.getSubjectAlternativeNames();
      if (names == null) return List.of();
      return names.stream()
          .filter(name -> name.getFirst().equals(DNS_NAME) || name.getFirst().equals(IP_ADDRESS))
          .map(name -> (String) name.get(1))
          .filter(name -> !name.equals(PeerTls.CLIENT_NAME))
          .toList();
    } catch (CertificateParsingException damaged) {
      return List.of();
    }
  }

  /** A wildcard stands for exactly the first label. */
  static boolean covers(String name, String host) {
    int dot = host.indexOf('.');
    return name.equalsIgnoreCase(host)
        || (dot > 0 && name.equalsIgnoreCase("*" + host.substring(dot)));
  }

  static boolean isAddress(String name, byte[] address) {
    return Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name));
  }
}
