package lantern.node.admin;

/** A process whose part is missing from a view of the whole cluster. */
public record Unanswered(String process, String error) {}
