/** Gives each home the revocations that any other has. See design/revoking.md. */
package lantern.replication.copying;
