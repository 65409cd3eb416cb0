package lantern.node.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.InForceFile;
import lantern.base.config.PeerConfig;
import lantern.storage.disk.FolderTraces;

/** What a replica that starts takes to have been in force. */
public final class FormerConfig {
  private FormerConfig() {}

  /** Throws if the folder cannot be read, since that proves nothing. */
  public static ConfigRecord of(Path data, Config file, Region own, List<PeerConfig> peers)
      throws IOException {
    var record = new InForceFile(data);
    if (record.read(file).orElse(null) instanceof ConfigRecord former) {
      // If an upgrade was taken back, 0.5.0 has applied its file at each start, and left the
      // record.
      var claim = FolderTraces.claimOfFirstRelease(data);
      boolean isOutdated = claim.isPresent() && record.wasVersionedBefore(claim.get());
      return isOutdated ? ConfigRecord.ofFirstLevel(file) : former;
    }
    if (record.exists() || FeatureLevel.BASE.isBelow(FolderTraces.floor(data))) {
      return ConfigRecord.lost(file, own, FolderTraces.homes(data));
    }
    return Files.exists(data.resolve("index"))
        ? ConfigRecord.ofFirstLevel(file)
        : ConfigRecord.inherited(file, own, peers);
  }
}
