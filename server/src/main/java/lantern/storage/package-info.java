/** Keeps the logs on disk, and finds events in them again. It uses only {@code base}. */
package lantern.storage;
