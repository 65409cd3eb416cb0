/**
 * Keeps the lanes' logs in files, and proves after a restart what they still hold. The core thread
 * only changes memory; this package's own threads write, sync, read and delete. Uses {@code log}
 * and {@code cluster}; touches no socket.
 */
package lantern.storage.disk;
