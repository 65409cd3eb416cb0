/**
 * {@code ./lantern bench}: an open-loop load generator that checks every delivery. One {@link
 * lantern.lab.bench.Conductor} keeps the time and merges the results of any number of {@link
 * lantern.lab.bench.LoadProcess} processes. It sees a cluster only through the client API.
 */
package lantern.lab.bench;
