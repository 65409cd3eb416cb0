package lantern.slices.message;

import lantern.base.cluster.Voters;
import lantern.base.topic.Epoch;

/**
 * On whose behalf a replica speaks for its own region.
 *
 * @param listed the replicas in its config file
 * @param voters those that vote in its log
 * @param epoch that of the home's first lane
 */
public record Electorate(int listed, Voters voters, Epoch epoch) {
  /** That of a replica which has yet to be heard. */
  public static final Electorate UNKNOWN = new Electorate(0, Voters.NONE, Epoch.NONE);
}
