package lantern.node.admin;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/config}.
 *
 * @param apply the id of the config file whose pending changes are ordered
 */
record ApplyRequest(@Nullable String apply) {}
