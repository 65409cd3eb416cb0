/** Compression for clients: RFC 7692 on WebSockets, and gzip for history. It touches no socket. */
package lantern.edge.port.compression;
