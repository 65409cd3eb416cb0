package lantern.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps few calls open to each address. So a process that hangs holds few sockets, and delays only
 * the calls to itself. Safe on any thread.
 */
final class CallQueues {
  static final int OPEN_MAX_EACH = 4;

  /** The turns of the open calls, and then of those that wait. */
  private final Map<String, List<CompletableFuture<Void>>> turns = new HashMap<>();

  /** The call is not made if the caller has completed the result first, as a timeout does. */
  <T> CompletableFuture<T> inTurn(String address, Supplier<CompletableFuture<T>> call) {
    var turn = new CompletableFuture<Void>();
    var result = new CompletableFuture<T>();
    var _ =
        turn.thenCompose(_ -> call.get())
            .whenComplete(
                (answer, failure) -> {
                  start(leave(address, turn));
                  if (failure == null) result.complete(answer);
                  else result.completeExceptionally(failure);
                });
    var _ = result.whenComplete((_, _) -> turn.cancel(false));
    start(join(address, turn));
    return result;
  }

  private static void start(List<CompletableFuture<Void>> first) {
    first.forEach(turn -> turn.complete(null));
  }

  private synchronized List<CompletableFuture<Void>> join(
      String address, CompletableFuture<Void> turn) {
    turns.computeIfAbsent(address, _ -> new ArrayList<>()).add(turn);
    return first(address);
  }

  @SuppressWarnings("UndefinedEquals") // Identity is what is meant.
  private synchronized List<CompletableFuture<Void>> leave(
      String address, CompletableFuture<Void> turn) {
    turns.computeIfPresent(address, (_, all) -> all.remove(turn) && all.isEmpty() ? null : all);
    return first(address);
  }

  private List<CompletableFuture<Void>> first(String address) {
    return turns.getOrDefault(address, List.of()).stream().limit(OPEN_MAX_EACH).toList();
  }
}
