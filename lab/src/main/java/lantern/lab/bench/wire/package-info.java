/**
 * A viewer's end of TLS, WebSocket and event streams, as layers that hand each other plain arrays.
 * They touch no socket or clock. A library's layers cost a viewer more than its system calls do,
 * since each of their many objects has left the processor's cache by the time of the next event.
 */
package lantern.lab.bench.wire;
