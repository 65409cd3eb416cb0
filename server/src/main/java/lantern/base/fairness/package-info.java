/**
 * Accounts for who uses most of something, so that they are refused first when it runs short.
 * Touches no file, socket or clock.
 */
package lantern.base.fairness;
