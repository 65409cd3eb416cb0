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
import lantern.edge.presence.Attendee;
import lantern.edge.presence.Presence;

/** A world's members of rooms, and the rosters that they should have. */
public final class Gathering {
  /** The promise: within 20 s of an election, and a lost connection stays listed for 30 s. */
  private static final Duration RIGHT_AFTER_FAULTS = Duration.ofSeconds(40);

  public final PresenceMeters meters = new PresenceMeters();
  public final List<Guest> guests = new ArrayList<>();

  final RosterJudge judge;

  private final World world;
  private final Map<Program, Presence> ports = new HashMap<>();

  public Gathering(World world) {
    this.world = world;
    this.judge = new RosterJudge(world, guests);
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
            judge.watching(process, Revoker.publisherOf(process)),
            meters,
            world.random.split(),
            process::wake,
            process.nowNanos());
    process.addPortCore(presence::work);
    return presence;
  }

  private void play() {
    var rooms = List.of(world.any(world.topics), world.any(world.topics), world.any(world.topics));
    judge.disastersEndNanos = Long.MAX_VALUE;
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
    judge.disastersEndNanos = world.time.nowNanos();
    world.settle().runFor(RIGHT_AFTER_FAULTS);
    requireRightWithin(Duration.ZERO);
    guests.forEach(Guest::changeState);
    world.any(guests).leave();
    requireRightWithin(Duration.ofSeconds(10));
    for (int round = 0; round < 2; round++) playOneFault(rooms.getFirst());
  }

  /**
   * Random faults leave the guide's times little chance to run out, so these come one at a time.
   */
  private void playOneFault(Topic room) {
    var lane = Attendee.rosterOf(room).lane(world.topology);
    var gateway = world.any(world.gateways);
    var leader = world.leaders(lane).getFirst();
    var party = new ArrayList<Guest>();
    for (int i = 0; i < 9; i++) {
      party.add(join(room, i % 3 == 0 ? world.hosts() : List.of(i % 3 == 1 ? leader : gateway)));
    }
    world.runFor(Duration.ofSeconds(12));
    for (Guest guest : party.subList(1, party.size())) {
      for (int i = 0; i < 2; i++) {
        world.time.after(world.random.nextLong(SECONDS.toNanos(25)), () -> act(guest));
      }
    }
    world.runFor(Duration.ofMillis(world.random.nextInt(15_000)));
    Runnable mend =
        switch (world.random.nextInt(4)) {
          case 0 -> gateway.kill(true)::start;
          case 1 -> world.isolate(world.in(gateway.region));
          default -> leader.kill()::start;
        };
    int lastsMillis = world.random.nextInt(1000, 45_000);
    world.runFor(Duration.ofMillis(lastsMillis));
    mend.run();
    world.runFor(Duration.ofMillis(65_000 - lastsMillis)).settle();
  }

  private void act(Guest guest) {
    switch (world.random.nextInt(8)) {
      case 0 -> guest.leave();
      case 1 -> guest.leaveThrough(world.any(world.hosts()));
      case 2 -> guest.vanish(world.random.nextBoolean());
      case 3, 4 -> guest.changeState();
      default -> {
        if (guest.isIn()) guest.moveTo(world.any(world.hosts()));
      }
    }
  }
}
