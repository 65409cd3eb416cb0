/**
 * What relays say to each other, within a region and between regions, and its format. Uses no other
 * package of the relay.
 */
package lantern.replication.relay.message;
