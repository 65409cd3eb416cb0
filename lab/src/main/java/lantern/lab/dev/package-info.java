/**
 * A whole cluster on loopback, for trying Lantern and for testing it: one real process a replica,
 * and faults on demand. Nothing here runs inside a replica.
 */
package lantern.lab.dev;
