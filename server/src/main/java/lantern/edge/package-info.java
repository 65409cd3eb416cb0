/** Serves clients, on a replica or a gateway alike. It uses only {@code base}. */
package lantern.edge;
