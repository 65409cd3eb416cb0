/**
 * Decides which replica of a region pulls each lane. It needs no vote, so a region without a
 * majority is still fed.
 */
package lantern.replication.relay.duty;
