/**
 * Copies a lane from one replica to another over a stream, against credit. Neighbours follow each
 * other this way, and a region that starts afresh takes its snapshot this way.
 */
package lantern.replication.relay.copy;
