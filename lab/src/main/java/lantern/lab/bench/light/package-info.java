/**
 * Gateways with no client port, whose viewers are only cursors. One machine holds dozens, so that a
 * replica can be timed under a million viewers. Their links to the replicas are a real gateway's.
 */
package lantern.lab.bench.light;
