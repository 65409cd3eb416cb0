/**
 * The body of a batch entry. Topics, numbers and keys can be read without decompressing anything,
 * and each event is compressed alone, with a dictionary that the lane carries, so a replica pays
 * only for the events that its own clients want. Touches no file, socket or clock.
 */
package lantern.base.batch;
