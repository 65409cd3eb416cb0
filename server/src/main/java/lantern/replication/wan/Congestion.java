package lantern.replication.wan;

/**
 * What the network did to a link's latest datagrams, as their receiver saw it.
 *
 * @param full it held back bytes that were waiting, a backlog's included
 * @param queueNanos the standing queue. It shows even on a link that carries only control messages
 * @param loss the share that was lost, from 0 to 1
 */
public record Congestion(boolean full, long queueNanos, double loss) {}
