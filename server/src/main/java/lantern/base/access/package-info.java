/**
 * Who may do what: tokens and their grants, and the TLS contexts of the client and peer ports. One
 * background thread follows the key files; everything that callers use is CPU work alone.
 */
package lantern.base.access;
