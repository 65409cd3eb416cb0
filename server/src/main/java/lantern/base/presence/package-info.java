/** What the two ends of presence share: the client port, and each lane's leader. */
package lantern.base.presence;
