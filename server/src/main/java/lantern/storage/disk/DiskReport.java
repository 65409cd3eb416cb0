package lantern.storage.disk;

import lantern.base.meter.Histogram;

/**
 * The data folder at one moment. Counts run from the start of the process.
 *
 * @param usedBytes what the lanes' logs take up
 * @param freeBytes what is left on their file system
 * @param refusesWrites some kind of write is failing now
 * @param damagedReads how often a stretch of a log was found damaged
 * @param repairs how often such a stretch was rewritten
 */
public record DiskReport(
    long usedBytes,
    long freeBytes,
    Histogram.Snapshot fsyncs,
    long writeFailures,
    boolean refusesWrites,
    long damagedReads,
    long repairs,
    GuardState rollbackGuard) {}
