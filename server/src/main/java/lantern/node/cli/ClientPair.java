package lantern.node.cli;

import static lantern.node.cli.SecretFiles.write;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.access.Authority;
import lantern.base.access.HostNames;
import lantern.base.config.Config.KeyFile;

/** A folder's certificate and key for the client port. The operator's own are never touched. */
final class ClientPair {
  private final Authority authority;
  private final KeyFile cert;
  private final KeyFile key;
  private final Optional<Authority.Known> issued;

  /** Must precede the folder's new ca.pem, since the old one may hold the pair's authority. */
  ClientPair(Path folder, Authority authority) {
    this.authority = authority;
    cert = new KeyFile(folder.resolve("client-cert.pem"), "cert");
    key = new KeyFile(folder.resolve("client-key.pem"), "key");
    issued = authority.recognize(cert, key, new KeyFile(folder.resolve("ca.pem"), "ca"));
  }

  boolean isMissing() {
    return SecretFiles.lacksPair(cert.path(), key.path());
  }

  /** Empty if it is missing, or the operator's own. */
  Optional<List<String>> issuedHosts() {
    return issued.map(Authority.Known::hosts);
  }

  /** Makes it name these hosts too, under today's authority. It keeps its key and its names. */
  void bringUpToDate(List<String> hosts) throws IOException, GeneralSecurityException {
    if (isMissing()) {
      replace(hosts);
    } else if (issued.orElse(null) instanceof Authority.Known(var names, var isCurrent)) {
      var unnamed = hosts.stream().filter(host -> !HostNames.suit(names, host)).toList();
      if (isCurrent && unnamed.isEmpty()) return;
      var all = Stream.concat(unnamed.stream(), names.stream()).toList();
      write(cert.path(), authority.reissueForBrowsers(cert, all));
    }
  }

  /** With a new pair, for these hosts alone. */
  void replace(List<String> hosts) throws IOException, GeneralSecurityException {
    if (isMissing() || issued.isPresent()) {
      write(authority.issueForBrowsers(hosts), cert.path(), key.path());
    } else {
      System.out.printf(
          "Kept %s and its key, which may be your own. To have a pair issued, move both away.%n",
          cert.path());
    }
  }
}
