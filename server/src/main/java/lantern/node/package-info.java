/** Wires the other layers into a process, with its sockets, threads, admin port and commands. */
package lantern.node;
