/**
 * What a publish is and what can become of it, and the {@link
 * lantern.base.admission.AdmissionController} that admits publishes as fast as their homes answer.
 * Each of the client port's threads has its own. Touches no socket, file or clock.
 */
package lantern.base.admission;
