/**
 * A lane as the protocol cores see it: its entries, and what they ask of the log and the index that
 * hold them. Runs on the core thread; touches no socket, file or clock.
 */
package lantern.base.log;
