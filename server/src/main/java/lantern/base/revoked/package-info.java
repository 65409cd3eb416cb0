/** How a home stores revocations, and lists them for the other homes. See design/revoking.md. */
package lantern.base.revoked;
