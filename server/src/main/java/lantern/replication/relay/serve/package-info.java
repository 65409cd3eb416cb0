/**
 * Sends a lane to other regions' pullers, in pieces, each byte once. Knows nothing of how the lane
 * got here.
 */
package lantern.replication.relay.serve;
