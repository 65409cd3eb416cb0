package lantern.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Notation;
import lantern.node.replica.Controls.Change;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/members}, which sets exactly one of the first four fields.
 *
 * @param cluster if set, a replica of another cluster refuses the change
 */
record ChangeRequest(
    @Nullable String add,
    @Nullable String remove,
    @Nullable List<String> gone,
    @Nullable List<String> form,
    boolean acceptLoss,
    boolean unconfirmed,
    @Nullable String cluster) {
  static ChangeRequest of(Change change, String cluster) {
    return switch (change) {
      case Change.Add(var id) ->
          new ChangeRequest(id.name(), null, null, null, false, false, cluster);
      case Change.Remove(var id) ->
          new ChangeRequest(null, id.name(), null, null, false, false, cluster);
      case Change.Vouch(var gone, var acceptsLoss) ->
          new ChangeRequest(null, null, names(gone), null, acceptsLoss, false, cluster);
      case Change.Form(var replicas, var acceptsLoss, var isUnconfirmed) ->
          new ChangeRequest(null, null, null, names(replicas), acceptsLoss, isUnconfirmed, cluster);
    };
  }

  /** Throws {@link IllegalArgumentException} with what was wrong. */
  Change toChange() {
    List<Change> asked =
        Stream.of(
                Optional.ofNullable(add).map(name -> new Change.Add(id(name))),
                Optional.ofNullable(remove).map(name -> new Change.Remove(id(name))),
                Optional.ofNullable(gone).map(names -> new Change.Vouch(ids(names), acceptLoss)),
                Optional.ofNullable(form)
                    .map(names -> new Change.Form(ids(names), acceptLoss, unconfirmed)))
            .<Change>flatMap(Optional::stream)
            .toList();
    if (asked.size() != 1)
      throw new IllegalArgumentException("set one of add, remove, gone and form");
    return asked.getFirst();
  }

  private static List<String> names(List<ReplicaId> ids) {
    return ids.stream().map(ReplicaId::name).toList();
  }

  private static List<ReplicaId> ids(List<String> names) {
    return names.stream().map(ChangeRequest::id).toList();
  }

  private static ReplicaId id(@Nullable String name) {
    return new ReplicaId(Notation.name(name == null ? "" : name));
  }
}
