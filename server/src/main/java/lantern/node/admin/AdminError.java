package lantern.node.admin;

/** The body of an error, in the same shape as on the client port. */
public record AdminError(String error, String message) {}
