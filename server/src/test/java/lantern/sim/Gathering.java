package lantern.sim;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lantern.base.meter.PresenceMeters;
import lantern.base.topic.Topic;
import lantern.edge.presence.Presence;

/** A world's members of rooms, and the rosters that they should have. */
public final class Gathering {
  /** The promise: within 20 s of an election, and a lost connection stays listed for 30 s. */
  private static final Duration RIGHT_AFTER_FAULTS = Duration.ofSeconds(40);

  public final PresenceMeters meters = new PresenceMeters();
  public final List<Guest> guests = new ArrayList<>();

  private final World world;
  private final Map<Program, Presence> ports = new HashMap<>();

  public Gathering(World world) {
    this.world = world;
  }

  /** A world with random faults, gateways and often columns, in which tabs come, change and go. */
  public static Map<String, Long> run(long seed) {
    return Offboarding.inRandomWorld(seed, world -> new Gathering(world).play());
  }

  public Guest join(Topic room, List<? extends Host> hosts) {
    guests.add(new Guest(world, this, room, "u" + guests.size(), hosts));
    return guests.getLast();
  }

  /** Everyone who is in a room has exactly those who are in it, with their latest states. */
  public boolean areRostersRight() {
    return guests.stream().filter(Guest::isIn).allMatch(it -> it.sees(statesIn(it.room)));
  }

  public void requireRightWithin(Duration limit) {
    long endNanos = world.time.nowNanos() + limit.toNanos();
    while (!areRostersRight()) {
      Judge.require(world.time.nowNanos() < endNanos, "rosters are right within " + limit);
      world.runFor(Duration.ofMillis(100));
    }
  }

  Presence portOf(Program process) {
    return ports.computeIfAbsent(process, this::open);
  }

  /** Whatever is failing, a roster has only those who have joined it, in states that they had. */
  void shown(Topic room, Map<String, Integer> states) {
    states.forEach(
        (user, state) ->
            Judge.require(
                guests.stream()
                    .anyMatch(
                        it -> it.user.equals(user) && it.room.equals(room) && state <= it.state),
                "a roster lists only those who joined it"));
    world.count("rosters delivered");
  }

  private Map<String, Integer> statesIn(Topic room) {
    var states = new TreeMap<String, Integer>();
    for (Guest it : guests) if (it.isIn() && it.room.equals(room)) states.put(it.user, it.state);
    return states;
  }

  private Presence open(Program process) {
    var presence =
        new Presence(
            () -> world.topology,
            Revoker.publisherOf(process),
            meters,
            world.random.split(),
            process::wake,
            process.nowNanos());
    process.addPortCore(presence::work);
    return presence;
  }

  private void play() {
    var rooms = List.of(world.any(world.topics), world.any(world.topics), world.any(world.topics));
    var nemesis = new Nemesis(world);
    var storms = new Storms(world);
    for (long endNanos = SECONDS.toNanos(40); world.time.nowNanos() < endNanos; ) {
      join(world.any(rooms), world.hosts());
      world.runFor(Duration.ofMillis(world.random.nextInt(3000)));
      world.any(guests).changeState();
      switch (world.random.nextInt(8)) {
        case 0 -> world.any(guests).leave();
        case 1 -> world.any(guests).vanish(world.random.nextBoolean());
        case 2 -> guests.forEach(Guest::disconnect);
        default -> world.any(guests).disconnect();
      }
    }
    nemesis.heal();
    world.author.stop();
    nemesis.outlastOneFault();
    storms.finish();
    world.settle().runFor(RIGHT_AFTER_FAULTS);
    requireRightWithin(Duration.ZERO);
    guests.forEach(Guest::changeState);
    world.any(guests).leave();
    requireRightWithin(Duration.ofSeconds(10));
  }
}
