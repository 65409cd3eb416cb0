/**
 * One generator process's clients: publishers and viewers on real sockets, in the dialects of
 * Lantern and of the servers that it is compared with. Each {@link lantern.lab.bench.load.Crew}
 * owns a thread and all the state on it.
 */
package lantern.lab.bench.load;
