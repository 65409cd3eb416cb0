/**
 * What the lanes' committed entries add up to: each topic's last number, the home's recent keys,
 * and who is watching. The core thread alone replaces a lane's history, and never waits for a disk.
 * Workers apply entries and prepare batches, and a background thread writes the checkpoints that
 * let heads outlive the log. Uses {@code batch} and {@code replay}.
 */
package lantern.storage.index;
