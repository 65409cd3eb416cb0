package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.World;

/** Checks readiness and chooses a replica as {@code deploy/proxies/haproxy.cfg} does. */
final class FrontBalancer {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long SECOND_LOOK_NANOS = MILLISECONDS.toNanos(250);
  private static final int FAILURES_TO_SKIP = 2;

  private final World world;
  private final List<Machine> hosts;

  // By the numbers of hosts.
  private final PaidPort[] ports;
  private final int[] failures;
  private final int[] viewers;

  FrontBalancer(World world, List<Machine> hosts, Scoreboard scores) {
    this.world = world;
    this.hosts = hosts;
    this.ports = new PaidPort[world.machines.size()];
    this.failures = new int[ports.length];
    this.viewers = new int[ports.length];
    for (var host : hosts) {
      ports[host.number] = new PaidPort(host.process, scores);
      world.time.after(world.random.nextLong(INTERVAL_NANOS), () -> check(host));
    }
  }

  /** With none ready, any is worth a try. */
  private List<Machine> ready() {
    var ready = hosts.stream().filter(it -> failures[it.number] < FAILURES_TO_SKIP).toList();
    return ready.isEmpty() ? hosts : ready;
  }

  /** Publishers' connections gather on the replicas that do not end them. */
  PaidDoor anyDoor() {
    var keeping =
        ready().stream().filter(it -> !it.process.replica.dismissals().publishersToo()).toList();
    return ports[world.any(keeping.isEmpty() ? ready() : keeping).number].door;
  }

  /** The emptier of two that are drawn, avoiding the one that the viewer has just left. */
  PaidPort connect(Host last) {
    var others = ready().stream().filter(it -> !it.equals(last)).toList();
    var choices = others.isEmpty() ? hosts : others;
    int one = world.any(choices).number;
    int other = world.any(choices).number;
    int chosen = viewers[other] < viewers[one] ? other : one;
    viewers[chosen]++;
    return ports[chosen];
  }

  void disconnect(Host host) {
    viewers[host.number]--;
  }

  int viewers(Host host) {
    return viewers[host.number];
  }

  private void check(Machine host) {
    int at = host.number;
    failures[at] = host.process.isReady() ? 0 : failures[at] + 1;
    world.time.after(failures[at] == 1 ? SECOND_LOOK_NANOS : INTERVAL_NANOS, () -> check(host));
  }
}
