/**
 * Mends a copy of a lane: fetches damaged entries again, notices a dead epoch, and frees expired
 * entries on a full disk.
 */
package lantern.replication.relay.repair;
