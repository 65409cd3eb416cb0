package lantern.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Notation;
import lantern.node.replica.Controls.Change;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/members}, which sets exactly one of the first three fields. */
record ChangeRequest(
    @Nullable String add,
    @Nullable String remove,
    @Nullable List<String> gone,
    boolean acceptLoss) {
  static ChangeRequest of(Change change) {
    return switch (change) {
      case Change.Add(var id) -> new ChangeRequest(id.name(), null, null, false);
      case Change.Remove(var id) -> new ChangeRequest(null, id.name(), null, false);
      case Change.Vouch(var gone, var acceptsLoss) ->
          new ChangeRequest(null, null, gone.stream().map(ReplicaId::name).toList(), acceptsLoss);
    };
  }

  /** Throws {@link IllegalArgumentException} with what was wrong. */
  Change toChange() {
    List<Change> asked =
        Stream.of(
                Optional.ofNullable(add).map(name -> new Change.Add(id(name))),
                Optional.ofNullable(remove).map(name -> new Change.Remove(id(name))),
                Optional.ofNullable(gone)
                    .map(
                        names ->
                            new Change.Vouch(
                                names.stream().map(ChangeRequest::id).toList(), acceptLoss)))
            .<Change>flatMap(Optional::stream)
            .toList();
    if (asked.size() != 1) throw new IllegalArgumentException("set one of add, remove and gone");
    return asked.getFirst();
  }

  private static ReplicaId id(@Nullable String name) {
    return new ReplicaId(Notation.name(name == null ? "" : name));
  }
}
