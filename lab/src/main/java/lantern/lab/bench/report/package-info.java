/**
 * What the generator's processes measured, merged and judged: by the second, by the phase, and
 * against what was acknowledged. Touches no socket or clock.
 */
package lantern.lab.bench.report;
