package lantern.sim.cost;

import java.util.List;
import java.util.function.Consumer;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.sim.Instance;

/** The port's thread for publishers, with the product's door. */
final class PaidDoor {
  private final Instance process;
  private final Processor processor;
  private final PaidThread thread;
  private final AdmissionController door;
  private long alarmAtNanos = Long.MAX_VALUE;

  PaidDoor(Instance process, long publishBytes) {
    this.process = process;
    this.processor = process.host.processor;
    this.thread = processor.newThread("publishers");
    this.door =
        new AdmissionController(
            (request, _, answer) -> letIn(request, answer),
            new InFlight(publishBytes),
            process.host.region,
            processor.time::nowNanos);
  }

  /** The first half of the request is events, and the second their {@link Backends ballast}. */
  void publish(List<Draft> request, Consumer<List<Outcome>> answer) {
    run(
        () -> {
          processor.charge(Price.PUBLISH_EVENT, request.size() / 2.0);
          door.publish(
              request,
              processor.time.nowNanos(),
              outcomes -> processor.afterPaying(() -> answer.accept(outcomes)));
        });
  }

  private void letIn(List<Draft> request, Consumer<List<Outcome>> answer) {
    int events = request.size() / 2;
    process.host.world.author.publish(
        process.host,
        request.subList(0, events),
        request.subList(events, request.size()),
        outcomes -> run(() -> answer.accept(outcomes)));
  }

  private void run(Runnable step) {
    thread.post(
        () -> {
          if (process.hasEnded()) return;
          step.run();
          turn();
        });
  }

  private void turn() {
    long nowNanos = processor.time.nowNanos();
    long nextNanos = door.turn(nowNanos);
    if (nextNanos == Long.MAX_VALUE || (alarmAtNanos > nowNanos && alarmAtNanos <= nextNanos))
      return;
    alarmAtNanos = nextNanos;
    processor.time.after(nextNanos - nowNanos, () -> run(() -> {}));
  }
}
