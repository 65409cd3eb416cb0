package lantern.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import lantern.base.log.Lane;
import lantern.base.peer.Service;
import lantern.sim.cost.PaidLoop;
import lantern.sim.cost.Price;
import lantern.sim.cost.Processor;

/** Puts a replica's cores on the threads that the server gives them, where work costs time. */
final class PaidThreads {
  final PaidLoop core;
  final PaidLoop upstream;
  final PaidLoop slices;

  private final Instance process;
  private final Processor processor;
  private final Map<Lane, Long> eventsPaidFor = new HashMap<>();
  private final Map<Lane, Long> eventsInLastRound = new HashMap<>();

  PaidThreads(Instance process) {
    this.process = process;
    this.processor = process.machine.processor;
    core = loop("core", Price.CORE_TURN, process::paidTurn);
    upstream = linkLoop("upstream", this::turnUpstream);
    slices = linkLoop("slices", nowNanos -> process.endpoint(Service.GATEWAY).turn(nowNanos));
    processor.setStopped(false); // The last process may have died in a pause.
  }

  void input(PaidLoop loop, Runnable input) {
    loop.input(whileAlive(input));
  }

  /** Frames have come to one socket. */
  void receive(Service service, boolean hasDialled, List<byte[]> frames, Runnable read) {
    Runnable paidRead =
        () -> {
          processor.chargeRead(
              frames.size(), frames.stream().mapToLong(frame -> frame.length).sum());
          read.run();
        };
    if (service != Service.GATEWAY) process.sockets.arrive(paidRead);
    else if (hasDialled) process.fromSources.arrive(paidRead);
    else input(slices, paidRead);
  }

  /** Only the core counts the events that were applied, so each round pays for the last. */
  void chargeTask(String worker) {
    processor.charge(Price.WORKER_TASK, 1);
    if (worker.equals("apply")) process.lanes.forEach(this::chargeApplied);
    if (worker.equals("append")) process.lanes.forEach(this::chargeNumbered);
  }

  private void chargeApplied(Lane lane) {
    long events = lane.eventsApplied() - eventsPaidFor.getOrDefault(lane, 0L);
    if (events <= 0) return;
    processor.charge(Price.APPLY_EVENT, (double) events);
    eventsPaidFor.put(lane, lane.eventsApplied());
    eventsInLastRound.put(lane, events);
  }

  private void chargeNumbered(Lane lane) {
    if (lane.index().preparing().isPresent()
        && eventsInLastRound.remove(lane) instanceof Long events)
      processor.charge(Price.NUMBER_EVENT, events.doubleValue());
  }

  private long turnUpstream(long nowNanos) {
    long nextNanos = process.upstream().turn(nowNanos);
    process.fromSources.readIfRested();
    return nextNanos;
  }

  private PaidLoop linkLoop(String name, LongUnaryOperator turn) {
    return loop(
        name,
        Price.LINK_TURN,
        nowNanos -> {
          long nextNanos = turn.applyAsLong(nowNanos);
          return nextNanos == Long.MAX_VALUE ? nextNanos : Math.max(nextNanos, nowNanos) - nowNanos;
        });
  }

  private PaidLoop loop(String name, Price price, LongUnaryOperator waitAfterTurn) {
    return new PaidLoop(
        processor,
        name,
        price,
        () -> {
          process.world.acting = process.host;
          return process.ended ? Long.MAX_VALUE : waitAfterTurn.applyAsLong(process.nowNanos());
        });
  }

  private Runnable whileAlive(Runnable step) {
    return () -> {
      process.world.acting = process.host;
      if (!process.ended) step.run();
    };
  }
}
