/** Reads clients' requests and frames, and words the answers. Knows nothing of limits or shards. */
package lantern.edge.port.protocol;
