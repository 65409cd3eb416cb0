/** Reads the folders that {@code bench/machines/play} leaves on each host, and reports on them. */
package lantern.lab.bench.machines;
