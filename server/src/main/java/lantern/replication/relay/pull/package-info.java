/**
 * Brings a lane into this region: chooses a parent, subscribes to it, asks any region for what was
 * lost, and puts the pieces together in order.
 */
package lantern.replication.relay.pull;
