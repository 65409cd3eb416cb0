package lantern.node.cli;

import static lantern.node.cli.SecretFiles.lacksPair;
import static lantern.node.cli.SecretFiles.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import lantern.base.access.Authority;
import lantern.base.access.PeerTls;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.Config.TokenKeys;
import lantern.base.config.Config.TokenKeys.HmacSecret;
import lantern.base.config.ConfigException;
import lantern.base.config.Notation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = {
      "Write a secure config, with its keys and certificates.",
      "DIR gets lantern.yaml, a token secret, an admin key, a certificate authority, and for each replica a"
          + " folder to copy to its machine. After an edit of DIR/lantern.yaml, run it again: it"
          + " brings those folders up to date, and keeps every key. All gateways share the folder"
          + " DIR/gateway, whose certificates cannot act for a replica."
    },
    footer = {
      "%nFor example:",
      "  lantern init cluster --region lisbon=lis1.example,lis2.example,lis3.example"
    })
final class InitCommand implements Callable<Void> {
  private static final String CONFIG = "lantern.yaml";
  private static final String GATEWAY_FOLDER = "gateway";

  /** Outlasts the gateways' client certificate, which is deleted to be renewed. */
  private static final String GATEWAY_HOSTS = "gateway-hosts.txt";

  @Parameters(paramLabel = "DIR", description = "The folder to write to.")
  private Path dir = Path.of("");

  @Option(
      names = "--region",
      paramLabel = "NAME=HOST,...",
      description = "A region and its machines. Default: local, three replicas on this machine.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--pods",
      paramLabel = "NAME=COUNT[,DOMAIN]",
      description =
          "A region for the Helm chart, whose pods share one folder. DOMAIN starts with their"
              + " namespace. Default: "
              + FirstConfig.POD_DOMAIN
              + ".")
  private List<String> pods = new ArrayList<>();

  @Option(
      names = "--gateway-host",
      paramLabel = "HOST",
      split = ",",
      description = "Issue the gateways a client certificate for these. Default: this machine.")
  private List<String> gatewayHosts = new ArrayList<>();

  @Option(names = "--renew", description = "Give every folder a new peer certificate and key.")
  private boolean renew;

  @Override
  public Void call() throws IOException, GeneralSecurityException {
    gatewayHosts.replaceAll(InitCommand::checkedHost);
    Config config = Files.exists(dir.resolve(CONFIG)) ? existingConfig() : newConfig();
    if (isYetToBeMade("jwt.key", config)) write(dir.resolve("jwt.key"), Authority.newSecret());
    var adminKey = config.auth().flatMap(Config.Auth::adminKey);
    if (adminKey.isPresent()) makeAdminKey(adminKey.get(), config);
    if (isYetToBeMade("ca.pem", config)
        && lacksPair(dir.resolve("ca.pem"), dir.resolve("ca.key"))) {
      write(Authority.create(), dir.resolve("ca.pem"), dir.resolve("ca.key"));
    }
    var authority =
        new Authority(
            new KeyFile(dir.resolve("ca.pem"), "the authority"),
            new KeyFile(dir.resolve("ca.key"), "the authority"));
    fillGatewayFolder(config, authority);
    List<KeyFolder> folders = folders(config);
    for (KeyFolder folder : folders) {
      copyTokenKeys(config, folder.name());
      if (adminKey.isPresent()) copyIfOurs(adminKey.get().privateHalf(), folder.name());
      new ClientPair(dir.resolve(folder.name()), authority).bringUpToDate(folder.clientHosts());
      fillFolder(folder.name(), folder.peerName(), authority);
    }
    if (folders.getFirst().isForPods()) explainPods(folders.getFirst());
    else explainMachines(config);
    return null;
  }

  private static List<KeyFolder> folders(Config config) {
    return config.replicas().stream().map(KeyFolder::of).distinct().toList();
  }

  private void explainPods(KeyFolder first) {
    System.out.printf(
        """
        Wrote %s, and a folder for each region's pods. Keep %s out of Kubernetes.
        Install each region like this, from the release archive:
          kubectl create namespace %s
          kubectl -n %3$s create secret generic %4$s-keys --from-file=%5$s
          helm -n %3$s install %4$s deploy/kubernetes/chart --set image=IMAGE --set-file config=%1$s
        docs/guides/kubernetes.md has the rest.
        """,
        dir.resolve(CONFIG),
        dir.resolve("ca.key"),
        first.peerName().split("\\.", -1)[2],
        first.name(),
        dir.resolve(first.name()));
  }

  private void explainMachines(Config config) {
    String first = config.replicas().getFirst().id().name();
    System.out.printf(
        """
        Wrote %s, and a folder for each of its %d replicas.
        Copy each folder to its machine, keep %s off them all, and start each like this:
          lantern serve --config %s --replica %s --data data/%5$s
        Once they run, form the new regions:
          lantern form --config %1$s
        To add gateways, copy %6$s to their machines; see lantern gateway --help.
        """,
        dir.resolve(CONFIG),
        config.replicas().size(),
        dir.resolve("ca.key"),
        dir.resolve(first).resolve(CONFIG),
        first,
        dir.resolve(GATEWAY_FOLDER));
  }

  /** A new one would not match what the replicas hold, and would be copied over it. */
  private boolean isYetToBeMade(String name, Config config) {
    if (Files.exists(dir.resolve(name))) return false;
    for (KeyFolder folder : folders(config)) {
      Path copy = dir.resolve(folder.name()).resolve(name);
      if (Files.exists(copy)) {
        throw new ConfigException(
            "%s is missing; copy %s there, or delete the replicas' folders to start with new keys"
                .formatted(dir.resolve(name), copy));
      }
    }
    return true;
  }

  private Config existingConfig() {
    if (!regions.isEmpty() || !pods.isEmpty()) {
      throw new ConfigException(
          dir.resolve(CONFIG) + " exists; edit it, then run this again without --region or --pods");
    }
    return Config.load(dir.resolve(CONFIG));
  }

  private Config newConfig() throws IOException {
    write(dir.resolve(CONFIG), FirstConfig.of(regions, pods));
    try {
      return Config.load(dir.resolve(CONFIG));
    } catch (ConfigException e) {
      Files.delete(dir.resolve(CONFIG));
      throw e;
    }
  }

  private static String checkedHost(String host) {
    try {
      return Notation.address(host + ":443").getHostString();
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--gateway-host " + host + ": expected a host name or address");
    }
  }

  private void fillGatewayFolder(Config config, Authority authority)
      throws IOException, GeneralSecurityException {
    if (folders(config).stream().anyMatch(one -> one.name().equals(GATEWAY_FOLDER))) {
      throw new ConfigException("a replica named gateway has the gateways' folder; rename it");
    }
    var pair = new ClientPair(dir.resolve(GATEWAY_FOLDER), authority);
    var hosts = gatewayHosts.isEmpty() ? formerGatewayHosts(pair) : gatewayHosts;
    if (gatewayHosts.isEmpty()) pair.bringUpToDate(hosts);
    else pair.replace(hosts);
    if (!hosts.isEmpty()) write(dir.resolve(GATEWAY_HOSTS), String.join("\n", hosts) + "\n");
    copyTokenKeys(config, GATEWAY_FOLDER);
    fillFolder(GATEWAY_FOLDER, PeerTls.GATEWAY_NAME, authority);
  }

  /** None while the pair is the operator's own. */
  private List<String> formerGatewayHosts(ClientPair pair) throws IOException {
    if (!pair.isMissing()) return pair.issuedHosts().orElse(List.of());
    Path noted = dir.resolve(GATEWAY_HOSTS);
    if (Files.exists(noted)) {
      var hosts =
          Files.readString(noted).lines().map(String::strip).filter(it -> !it.isEmpty()).toList();
      if (!hosts.isEmpty()) return hosts;
    }
    if (Files.notExists(dir.resolve(GATEWAY_FOLDER))) return List.of("localhost", "127.0.0.1");
    throw new ConfigException(
        "the gateways' client certificate is gone, and with it their hosts; give --gateway-host, as"
            + " in --gateway-host localhost,127.0.0.1 if no client calls a gateway by name");
  }

  private void makeAdminKey(Config.AdminKey key, Config config)
      throws IOException, GeneralSecurityException {
    Path publicHalf = key.publicHalf().path();
    Path privateHalf = key.privateHalf().path();
    if (nameIn(publicHalf).filter(name -> isYetToBeMade(name.toString(), config)).isPresent()
        && lacksPair(publicHalf, privateHalf)) {
      write(Authority.newAdminKey(), publicHalf, privateHalf);
    }
  }

  private void copyTokenKeys(Config config, String folder) throws IOException {
    copySecret(dir.resolve("jwt.key"), folder);
    if (!(config.auth().orElse(null) instanceof Config.Auth auth)) return;
    switch (auth.keys()) {
      case HmacSecret secret -> copySecret(secret.file().path(), folder);
      case TokenKeys.PublicKeys keys -> copyIfOurs(keys.file(), folder);
      case TokenKeys.Jwks _ -> {}
    }
    if (auth.adminKey().isPresent()) copyIfOurs(auth.adminKey().get().publicHalf(), folder);
  }

  /**
   * One that the config names outside {@link #dir}, or that is not there, is the operator's job.
   */
  private void copyIfOurs(KeyFile file, String folder) throws IOException {
    if (Files.exists(file.path()) && nameIn(file.path()).orElse(null) instanceof Path name)
      write(dir.resolve(folder).resolve(name), Files.readAllBytes(file.path()));
  }

  /** Empty for one outside {@link #dir}. */
  private Optional<Path> nameIn(Path file) {
    Path name = dir.toAbsolutePath().normalize().relativize(file.toAbsolutePath().normalize());
    return name.startsWith("..") ? Optional.empty() : Optional.of(name);
  }

  /**
   * Copying a folder to its machine deletes nothing there. So each folder always has the next
   * secret's file, which is empty between rotations.
   */
  private void copySecret(Path secret, String folder) throws IOException {
    if (Files.notExists(secret) || !(nameIn(secret).orElse(null) instanceof Path name)) return;
    Path copy = dir.resolve(folder).resolve(name);
    Path next = HmacSecret.nextOf(secret);
    write(copy, Files.readAllBytes(secret));
    write(HmacSecret.nextOf(copy), Files.exists(next) ? Files.readAllBytes(next) : new byte[0]);
  }

  private void fillFolder(String name, String peerName, Authority authority)
      throws IOException, GeneralSecurityException {
    Path folder = dir.resolve(name);
    for (String shared : List.of(CONFIG, "ca.pem")) {
      write(folder.resolve(shared), Files.readAllBytes(dir.resolve(shared)));
    }
    Path peerCert = folder.resolve("peer-cert.pem");
    Path peerKey = folder.resolve("peer-key.pem");
    if (renew || lacksPair(peerCert, peerKey)) {
      write(authority.issue(List.of(peerName)), peerCert, peerKey);
    }
  }
}
