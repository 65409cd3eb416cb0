/**
 * What a benchmark asks of a cluster: the workload file, and the topics, schedule and payloads that
 * follow from its seed. Touches no socket or clock.
 */
package lantern.lab.bench.workload;
