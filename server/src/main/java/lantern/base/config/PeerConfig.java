package lantern.base.config;

import lantern.base.cluster.Region;

/**
 * What a replica tells the others of its config.
 *
 * @param file the last valid one that it has read, taken up or not
 */
public record PeerConfig(Region region, ConfigRecord record, Config file) {}
