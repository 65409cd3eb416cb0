/** What support staff are shown of the port's connections, open and ended. */
package lantern.edge.port.records;
