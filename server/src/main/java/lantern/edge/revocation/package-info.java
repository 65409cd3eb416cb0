/**
 * Stores revocations, and judges tokens by them, as design/revoking.md describes. Each of the
 * port's threads has its own. It touches no socket, file or clock.
 */
package lantern.edge.revocation;
