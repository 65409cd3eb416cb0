package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.Set;
import lantern.edge.delivery.Delivery;
import lantern.edge.port.PortRules;
import lantern.edge.port.limits.PortLimits;

/**
 * The product's delivery core and lobby on a paid thread. It follows {@code Shard}'s {@code work}
 * and {@code tick} step by step, since those need real sockets. Change it when they change.
 */
final class PaidShard {
  private static final int TLS_STARTS_AT_A_TIME = 4;
  private static final long NAP_NANOS = MILLISECONDS.toNanos(2);
  private static final long UNPOLLED_MAX_NANOS = MILLISECONDS.toNanos(10);
  private static final long TICK_NANOS = Delivery.TICK.toNanos();

  final PaidPort port;
  final PortLoop loop;
  final Delivery delivery;
  final Set<PaidSocket> members = new LinkedHashSet<>();

  private final Processor processor;
  private final PortRules.Entrance<PaidSocket> lobby;
  private boolean isWoken;
  private boolean hasAlarm;
  private boolean isRunningOn;
  private long polledNanos;
  private long tickAtNanos;
  private long askedAtNanos;
  private double owedDismissals;

  PaidShard(PaidPort port, PortLimits limits) {
    this.port = port;
    this.processor = port.processor;
    this.loop = new PortLoop(processor, port.process::hasEnded);
    this.delivery =
        new Delivery(
            new PaidTopics(port.process, port.scores),
            port.process::standing,
            limits.tailsBytes() / processor.scale,
            limits.replayBytes() / processor.scale,
            this::wake,
            nowNanos());
    this.lobby =
        new PortRules.Entrance<>(
            TLS_STARTS_AT_A_TIME, PaidSocket::tryStart, PaidSocket::hangUp, nowNanos());
    this.tickAtNanos = processor.time.nowNanos();
    loop.schedule(0, this::tick);
  }

  long nowNanos() {
    return port.process.nowNanos();
  }

  int viewers() {
    return members.size();
  }

  long lobbyWaitNanos() {
    return lobby.waitNanos(nowNanos());
  }

  void adopt(PaidSocket socket) {
    loop.execute(() -> lobby.add(socket, nowNanos()));
    wake();
  }

  private void dismiss(int count, Scoreboard.Count reason) {
    for (var member : members.stream().limit(count).toList()) {
      port.scores.add(reason, 1);
      member.hangUp();
    }
  }

  private void wake() {
    if (!isWoken) loop.execute(this::work);
    isWoken = true;
  }

  private void tick() {
    tickAtNanos += TICK_NANOS;
    loop.schedule(tickAtNanos - processor.time.nowNanos(), this::tick);
    int scale = processor.scale;
    delivery.setLinger(
        port.rules.lingerNanos(delivery.takeLiveTurns() * scale, nowNanos()),
        PortRules.WRITE_NANOS * scale);
    lobby.compareWith(port.process.replica.lobbyNanosElsewhere());
    var asked = port.process.replica.dismissals();
    double seconds = Math.min(1, (processor.time.nowNanos() - askedAtNanos) / 1e9);
    askedAtNanos = processor.time.nowNanos();
    owedDismissals += asked.viewersPerSecond() * seconds / port.shards.size() / scale;
    dismiss(
        (int) owedDismissals,
        asked.onlyMovable() ? Scoreboard.Count.SPREAD : Scoreboard.Count.SHED);
    owedDismissals %= 1;
    wake();
  }

  private void work() {
    if (!isRunningOn) polledNanos = nowNanos();
    if (nowNanos() - polledNanos > UNPOLLED_MAX_NANOS) {
      workAfterPoll();
      return;
    }
    isWoken = false;
    boolean hasMore = delivery.work(nowNanos());
    lobby.giveWay(delivery.liveWaitNanos());
    boolean haveSomeToStart = lobby.work(loop.isBehind() || delivery.isLate(), nowNanos());
    if (delivery.isLate()) wake();
    // Other threads may wake it while it pays. It then goes on without a look at its sockets.
    processor.afterPaying(() -> planNext(hasMore || haveSomeToStart));
  }

  private void workAfterPoll() {
    isRunningOn = false;
    loop.schedule(0, this::work);
  }

  private void planNext(boolean hasMore) {
    isRunningOn = isWoken;
    if (hasMore && !isWoken) {
      isWoken = true;
      workAfterPoll();
    } else if (delivery.isLingering() && !hasAlarm) {
      hasAlarm = true;
      loop.schedule(
          NAP_NANOS,
          () -> {
            hasAlarm = false;
            wake();
          });
    }
  }
}
