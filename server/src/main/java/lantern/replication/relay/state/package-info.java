/**
 * What every part of the relay reads on this replica: its copy of each lane, what its neighbours
 * last said, and the limits that all lanes share. Uses only {@code message}.
 */
package lantern.replication.relay.state;
