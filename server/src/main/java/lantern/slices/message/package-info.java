/** What passes between a consumer and the replica that serves it, and its format. */
package lantern.slices.message;
