package lantern.gateway;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lantern.delivery.ErrorCode;

/** Decides who is told to come back later. Safe on any thread. */
final class Admission {
  /** Why a client was turned away. */
  enum Reason {
    STOPPING("the replica is stopping; use another"),
    NOT_READY("the replica is not ready; retry, or use another"),
    CONNECTIONS("the replica has all the connections it can take; retry later, or use another"),
    HANDSHAKES("too many clients are connecting at once; retry later"),
    MEMORY("too many bytes are in flight; retry shortly");

    final String advice;

    Reason(String advice) {
      this.advice = advice;
    }
  }

  final AtomicLong sockets = new AtomicLong();
  final AtomicLong subscribers = new AtomicLong();
  final Quota requestBytes;
  final Quota historyBytes;
  final Counters refusals = new Counters(Stream.of(Reason.values()).map(JsonWriter::wireName));

  private final BooleanSupplier ready;
  private volatile boolean stopping;
  private volatile boolean takesPublishes = true;

  Admission(Limits limits, BooleanSupplier ready) {
    this.requestBytes = new Quota(limits.requestBytes());
    this.historyBytes = new Quota(limits.historyBytes());
    this.ready = ready;
  }

  void stop() {
    stopping = true;
  }

  void stopPublishes() {
    takesPublishes = false;
  }

  boolean takesPublishes() {
    return takesPublishes;
  }

  boolean isStopping() {
    return stopping;
  }

  /** Why a client may not read from this replica now, if there is a reason. */
  Optional<Reason> barToReading(boolean surplusSocket) {
    if (stopping) return Optional.of(count(Reason.STOPPING));
    if (!ready.getAsBoolean()) return Optional.of(count(Reason.NOT_READY));
    return surplusSocket ? Optional.of(count(Reason.CONNECTIONS)) : Optional.empty();
  }

  Refusal refuse(Reason reason) {
    return asRefusal(count(reason));
  }

  Reason count(Reason reason) {
    refusals.add(JsonWriter.wireName(reason), 1);
    return reason;
  }

  static Refusal asRefusal(Reason reason) {
    boolean unready = reason == Reason.STOPPING || reason == Reason.NOT_READY;
    return new Refusal(unready ? ErrorCode.NOT_READY : ErrorCode.OVERLOADED, reason.advice);
  }
}
