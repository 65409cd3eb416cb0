/** The {@code lantern} command and the subcommands for running and operating a cluster. */
package lantern.node.cli;
