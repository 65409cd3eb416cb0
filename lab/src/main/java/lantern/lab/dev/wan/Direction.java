package lantern.lab.dev.wan;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs a wire in real time. Use it only on its loop. */
final class Direction {
  private final EventLoop loop;
  private final EmulatedLink wire;
  private final Set<Runnable> awaitingHeal = new LinkedHashSet<>();
  private @Nullable Future<?> alarm;
  private long alarmAtNanos;

  Direction(EventLoop loop, Conditions conditions, Bottleneck egress) {
    this.loop = loop;
    this.wire = new EmulatedLink(conditions, egress, new SplittableRandom(), System.nanoTime());
  }

  Conditions conditions() {
    return wire.conditions();
  }

  void set(Conditions conditions) {
    wire.set(conditions);
    var waited = List.copyOf(awaitingHeal);
    awaitingHeal.clear();
    waited.forEach(this::onceWhole);
    advance();
  }

  /** Runs the action now or, if the link is cut, when it heals. */
  void onceWhole(Runnable action) {
    if (wire.conditions().cut()) awaitingHeal.add(action);
    else action.run();
  }

  void forget(Runnable action) {
    awaitingHeal.remove(action);
  }

  EmulatedLink.Flow open(EmulatedLink.Ends ends) {
    return wire.open(ends);
  }

  void sendPacket(int payloadBytes, Runnable arrive) {
    wire.sendPacket(payloadBytes, arrive, System.nanoTime());
    wakeAt(System.nanoTime());
  }

  void advance() {
    wire.advance(System.nanoTime()).ifPresent(this::wakeAt);
  }

  private void wakeAt(long atNanos) {
    if (alarm != null) {
      if (alarmAtNanos <= atNanos) return;
      alarm.cancel(false);
    }
    alarmAtNanos = atNanos;
    alarm = loop.schedule(this::wake, atNanos - System.nanoTime(), NANOSECONDS);
  }

  private void wake() {
    alarm = null;
    advance();
  }
}
