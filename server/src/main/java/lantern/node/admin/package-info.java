/**
 * Both ends of the admin port: what a replica tells operators, and the client that gathers the
 * whole cluster's answers. It only reads reports, on threads of its own, so it cannot delay events.
 */
package lantern.node.admin;
