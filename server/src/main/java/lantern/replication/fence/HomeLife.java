package lantern.replication.fence;

import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.history.Tenure;

/**
 * What one replica has on a home's life.
 *
 * @param filed the number in its config file
 * @param known the highest that two sources have stated, here or at a replica that it has dialled
 * @param used the latest in which it has heard that home work, or that its copy of the log records
 * @param seen the latest that was both known and used here, by its folder too
 */
public record HomeLife(Region home, int filed, int known, int used, int seen) {
  static HomeLife first(Region home) {
    return new HomeLife(home, Lives.FIRST, Lives.FIRST, Lives.FIRST, Lives.FIRST);
  }

  static HomeLife read(WireReader in) {
    return new HomeLife(
        new Region(in.text()),
        Tenure.readLife(in),
        Tenure.readLife(in),
        Tenure.readLife(in),
        Tenure.readLife(in));
  }

  void write(WireWriter out) {
    out.text(home.name()).number(filed).number(known).number(used).number(seen);
  }
}
