package lantern.storage.index;

/**
 * What the indexes hold now, and what replay has done since the process started.
 *
 * @param topics one that is on disk may be counted more than once
 * @param keys includes those that have lapsed and are not yet swept out
 * @param tableBytes memory outside the heap, for topics and keys
 * @param keptBytes what the kept values count as
 * @param replayBytesRead bytes of the log that replay has read
 */
public record IndexReport(
    long topics,
    long keys,
    long tableBytes,
    long keptBytes,
    long replayReadsWaiting,
    long replayBytesRead) {}
