/**
 * Finds and reads a topic's past events. {@link lantern.storage.replay.Runs} says which batches
 * hold them, from small files sorted by topic. {@link lantern.storage.replay.Replayer} reads those
 * batches on its own threads: by topic for a lone cursor, and in passes that a crowd shares.
 * Everything here can be rebuilt from the log.
 */
package lantern.storage.replay;
