/**
 * What any part of a replica measures for operators: how much of a limit is used, who is refused,
 * and how long things take. Each is bounded, safe on any thread, and reads no clock.
 */
package lantern.base.meter;
