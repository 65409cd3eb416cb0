package lantern.node.cli;

/**
 * A picocli command that another module adds to {@code lantern}, as a service provider. The
 * launcher leaves those modules off the class path of a replica or a gateway.
 */
public interface Subcommand {}
