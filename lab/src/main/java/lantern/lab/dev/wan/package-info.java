/**
 * Stands in for the network between regions, with TCP and UDP proxies that delay, cap, lose and
 * silently cut. {@code EmulatedLink} is the model, with no socket or clock; the rest drives it from
 * one thread.
 */
package lantern.lab.dev.wan;
