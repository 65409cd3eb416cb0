package lantern.edge.presence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import lantern.base.presence.MemberNote;
import lantern.base.presence.StoredRoster;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import org.jspecify.annotations.Nullable;

/**
 * One connection's rooms. It is listed in each only once its watch of the roster has been answered,
 * so whatever bars it from reading also bars it from being seen.
 */
public final class Attendee {
  public static final int MAX_ROOMS = 8;
  public static final int MAX_ID_BYTES = 64;
  public static final int MAX_STATE_BYTES = 256;

  /** So that the roster's name fits. */
  private static final int MAX_PROJECT_BYTES = 179;

  /** A tab, a room of its own and the largest state. */
  private static final int TAB_BYTES = 1280;

  // TCP takes minutes to notice a peer that has vanished, so a silent one is asked.
  private static final long PROBE_NANOS = SECONDS.toNanos(5);
  private static final long LOST_NANOS = SECONDS.toNanos(7);
  private static final long UNLISTED_NANOS = PROBE_NANOS + MemberNote.STAY_NANOS;

  /** A newcomer may be shown a roster that its note has yet to reach. */
  private static final long MISSED_NANOS = SECONDS.toNanos(1);

  /**
   * What the token vouches for.
   *
   * @param user as JSON
   * @param info as JSON
   */
  public record Person(String user, String info) {}

  private static final class Joined {
    final Topic topic;
    final Topic roster;
    String id = "";
    String state = "";
    Tab.Arrival arrival;
    boolean isWatching;

    /** The same tab has since joined on another of this thread's connections. */
    boolean hasGivenWay;

    /** Where it last did so. */
    @Nullable LocalRoom gaveWayIn;

    /** Since when the room's roster has lacked it. */
    OptionalLong missedNanos = OptionalLong.empty();

    /** An answer to this probe or a later one makes it its tab's latest connection. 0 for none. */
    int awaitedProbe;

    /** Of the last roster that it was sent. */
    long sentDigest;

    /** Null while it is not listed. */
    @Nullable Tab tab;

    Joined(Topic topic, Topic roster, Tab.Arrival arrival) {
      this.arrival = arrival;
      this.topic = topic;
      this.roster = roster;
    }
  }

  private final Presence presence;

  /** Null once the connection has ended. */
  private @Nullable RosterWatches connection;

  private final List<Joined> rooms = new ArrayList<>(1);

  /**
   * Its joins count from when it opened, since one may arrive long after the tab has given this
   * connection up. Null once a leave or a refusal has come between.
   */
  private Tab.@Nullable Arrival opening;

  private Person person;
  private long heardNanos;
  private long probedNanos;
  private int lastProbe;

  Attendee(Presence presence, RosterWatches connection, Person person, Tab.Arrival opening) {
    this.opening = opening;
    this.presence = presence;
    this.connection = connection;
    this.person = person;
    this.heardNanos = this.probedNanos = presence.nowNanos();
  }

  /** The hidden topic that carries a room's rosters. */
  public static Topic rosterOf(Topic room) {

    String path = "room/%016x%016x".formatted(room.digestHigh(), room.digestLow());
    return Topic.hidden(room.project(), path).orElseThrow();
  }

  /** Enters, or replaces its state. The token must cover the topic. Both texts are JSON. */
  public void join(Topic topic, String id, String state) {
    Joined room = find(it -> it.topic.equals(topic));
    if (room == null && connection != null) room = enter(topic, connection);
    if (room == null) return;
    if (!id.equals(room.id) && !room.id.isEmpty()) rename(room);
    if (room.hasGivenWay && room.awaitedProbe == 0) room.awaitedProbe = probe();
    room.id = id;
    room.state = state;
    update(room);
  }

  public boolean hasJoined(Topic topic, String id) {
    return find(it -> it.topic.equals(topic) && it.id.equals(id)) != null;
  }

  public void leave(Topic topic) {
    if (find(it -> it.topic.equals(topic)) instanceof Joined room) depart(room);
  }

  /**
   * The same for a tab that may have joined only on an earlier connection. The token must cover the
   * topic.
   */
  public void leave(Topic topic, String id) {
    boolean hasJoined = hasJoined(topic, id);
    leave(topic);
    if (hasJoined || !hasRoster(topic)) return;
    opening = null;
    var room = new Joined(topic, rosterOf(topic), presence.nextArrival());
    room.id = id;
    sayItHasLeft(room);
  }

  /** Takes a new token's grant, which may cover fewer rooms. */
  public void permit(Predicate<Topic> topics) {
    for (Joined room : List.copyOf(rooms)) {
      if (topics.test(room.topic)) continue;
      sayItHasLeft(room);
      expel(
          room.roster.name(), ErrorCode.FORBIDDEN, "the new token's presence does not cover this");
    }
  }

  /** Takes what a new token vouches for. */
  public void become(Person next) {
    if (!next.user.equals(person.user)) rooms.forEach(this::rename);
    person = next;
    List.copyOf(rooms).forEach(this::update);
  }

  /** Call it for all input. */
  public void noteHeard() {
    boolean wasSilent = silentNanos() >= LOST_NANOS;
    heardNanos = probedNanos = presence.nowNanos();
    if (wasSilent) List.copyOf(rooms).forEach(this::update);
  }

  /** What a ping carries, and its pong echoes. */
  public int lastProbe() {
    return lastProbe;
  }

  /**
   * Takes a pong. Nothing else shows that a connection is in use, since TCP may deliver the last
   * bytes of an abandoned one long after its tab has moved or left.
   */
  public void noteAnswer(int probe) {
    for (Joined room : List.copyOf(rooms)) {
      if (room.awaitedProbe == 0 || probe < room.awaitedProbe) continue;
      arriveAgain(room);
      if (room.missedNanos.isPresent()) room.missedNanos = OptionalLong.of(presence.nowNanos());
      update(room);
    }
  }

  /**
   * Its connection has ended.
   *
   * @param mayReturn false if its user has gone for certain, and is to be unlisted at once
   */
  public void end(boolean mayReturn) {
    if (connection == null) return;
    if (!mayReturn) rooms.forEach(this::sayItHasLeft);
    connection = null;
    if (silentNanos() < PROBE_NANOS) heardNanos = presence.nowNanos() - PROBE_NANOS;
    for (Joined room : List.copyOf(rooms)) {
      if (room.tab == null) leave(room);
      else update(room);
    }
  }

  // What the watches of its rosters bring.

  void watching(Topic roster) {
    if (!(find(it -> it.roster.equals(roster)) instanceof Joined room)) return;
    room.isWatching = true;
    update(room);
    if (room.hasGivenWay && connection != null) room.awaitedProbe = probe();
  }

  /** Returns whether the client should be sent this roster: it includes the client, and is news. */
  boolean consider(Topic roster, byte[] data) {
    if (!(find(it -> it.roster.equals(roster)) instanceof Joined room)) return false;
    if (!(presence.read(data) instanceof Presence.Reading read)) return false;
    if (room.tab instanceof Tab tab) tab.room.noteRoster(read.roster().members() == null);
    if (!read.roster().includes(nameIn(room)) || isUncounted(room, read.roster())) {
      if (room.missedNanos.isEmpty()) room.missedNanos = OptionalLong.of(presence.nowNanos());
      return false;
    }
    boolean wasMissed = room.missedNanos.isPresent();
    room.missedNanos = OptionalLong.empty();
    if (wasMissed) {
      room.sentDigest = 0;
      room.awaitedProbe = 0;
    }
    return read.digest() != room.sentDigest;
  }

  /** A count names nobody, but a leave on another connection may have taken this tab out of it. */
  private boolean isUncounted(Joined room, StoredRoster roster) {
    if (roster.members() != null) return false;
    if (room.hasGivenWay)
      return !requireNonNull(room.gaveWayIn).oldestFirst.containsKey(nameIn(room));
    return room.tab instanceof Tab tab
        && roster.handover() instanceof StoredRoster.Handover handover
        && handover
            .ended()
            .contains(StoredRoster.connection(tab.room.notes.sender, tab.arrival.serial()));
  }

  /** Sends a roster that it has just considered. */
  void show(Topic roster, byte[] data, RosterWatches.Wire wire) {
    Joined room = requireNonNull(find(it -> it.roster.equals(roster)));
    Presence.Reading read = requireNonNull(presence.read(data));
    room.sentDigest = read.digest();
    presence.meters.rosters.increment();
    wire.putRoster(room.topic, read.shown());
  }

  void noteExpired(Topic roster) {
    if (find(it -> it.roster.equals(roster)) instanceof Joined room && room.tab != null) {
      room.tab.room.noteExpiredRoster();
    }
  }

  /** Leaves the room of that roster, and tells the client why. */
  void expel(String roster, ErrorCode code, String message) {
    expel(roster, new Frame.Failure(code, message, roster));
  }

  void expel(String roster, Frame.Failure why) {
    if (!(find(it -> it.roster.name().equals(roster)) instanceof Joined room)) return;
    leave(room);
    if (connection == null) return;
    connection.refuseJoin(
        new Frame.Failure(why.code(), why.message(), room.topic.name(), why.regions()));
  }

  /** Another connection of the same tab has taken that one's place. */
  void giveWay(Tab tab) {
    Joined room = requireNonNull(find(it -> tab.equals(it.tab)));
    room.tab = null;
    room.hasGivenWay = true;
    room.gaveWayIn = tab.room;
    if (connection == null) leave(room);
  }

  /** When it is unlisted, if nothing more is heard from it. */
  long expiryNanos() {
    return heardNanos + UNLISTED_NANOS;
  }

  void review() {
    if (connection == null) {
      if (silentNanos() >= UNLISTED_NANOS) List.copyOf(rooms).forEach(this::leave);
      return;
    }
    for (Joined room : rooms) {
      // A leave on another connection may have ended this one, though it is in use.
      if (room.awaitedProbe == 0 && isMissed(room)) room.awaitedProbe = probe();
    }
    if (presence.nowNanos() - probedNanos >= PROBE_NANOS) probe();
    if (silentNanos() >= LOST_NANOS) List.copyOf(rooms).forEach(this::update);
  }

  private int probe() {
    probedNanos = presence.nowNanos();
    lastProbe++;
    requireNonNull(connection).wire.probe();
    return lastProbe;
  }

  private boolean isMissed(Joined room) {
    return room.missedNanos.isPresent()
        && presence.nowNanos() - room.missedNanos.getAsLong() >= MISSED_NANOS;
  }

  private static boolean hasRoster(Topic topic) {
    return topic.project().getBytes(UTF_8).length <= MAX_PROJECT_BYTES;
  }

  private @Nullable Joined enter(Topic topic, RosterWatches connection) {
    if (!hasRoster(topic)) {
      String message = "presence needs a topic whose first two segments are under 180 bytes";
      connection.refuseJoin(topic.name(), ErrorCode.BAD_TOPIC, message);
      return null;
    }
    if (rooms.size() == MAX_ROOMS) {
      String message = "a connection may be in 8 rooms; leave one first";
      connection.refuseJoin(topic.name(), ErrorCode.TOO_MANY_TOPICS, message);
      return null;
    }
    var arrival = opening == null ? presence.nextArrival() : opening;
    var room = new Joined(topic, rosterOf(topic), arrival);
    rooms.add(room);
    presence.attendees.add(this);
    connection.watch(room.roster, topic);
    return room;
  }

  private void leave(Joined room) {
    opening = null;
    unlist(room);
    rooms.remove(room);
    if (rooms.isEmpty()) presence.attendees.remove(this);
    if (connection != null) connection.unwatch(room.roster);
  }

  private void depart(Joined room) {
    sayItHasLeft(room);
    leave(room);
  }

  /** Even if it is not listed here, since it may be on an earlier connection. */
  private void sayItHasLeft(Joined room) {
    if (room.tab == null && !room.hasGivenWay && !room.id.isEmpty()) list(room);
    if (room.tab != null) presence.remove(room.tab, true);
    room.tab = null;
  }

  private void rename(Joined room) {
    sayItHasLeft(room);
    arriveAgain(room);
  }

  /** Makes this its tab's latest connection. */
  private void arriveAgain(Joined room) {
    room.arrival = presence.nextArrival();
    room.hasGivenWay = false;
    room.awaitedProbe = 0;
    if (!(room.tab instanceof Tab tab)) return;
    tab.arrival = room.arrival;
    tab.room.notes.noteChange(tab.room);
  }

  /** Makes its listing match what is known of it. */
  private void update(Joined room) {
    if (!room.isWatching || room.hasGivenWay || silentNanos() >= UNLISTED_NANOS) {
      unlist(room);
      return;
    }
    if (room.tab == null) list(room);
    if (room.hasGivenWay) return;
    if (!(room.tab instanceof Tab tab)) {
      String message = "no room for more members of this user or project; retry later";
      expel(room.roster.name(), ErrorCode.OVERLOADED, message);
      return;
    }
    String rest = ",\"info\":" + person.info + ",\"state\":" + room.state + "}";
    boolean isLost = connection == null || silentNanos() >= LOST_NANOS;
    if (tab.rest.equals(rest) && tab.isLost == isLost) return;
    // The leader counts down a lost member's time, however crowded the room.
    if (tab.isLost && !isLost) tab.room.notes.noteChange(tab.room);
    tab.rest = rest;
    tab.isLost = isLost;
    tab.room.noteState();
  }

  /** Does nothing if its user or project has no room. */
  private void list(Joined room) {
    if (connection == null) return;
    String name = nameIn(room);
    int chars = name.length() + person.info.length() + 2 * room.roster.name().length();
    if (connection.wire.tryKeepPastClose(room.topic, TAB_BYTES + 2 * chars)
        instanceof Runnable giveBack) {
      var tab = new Tab(this, presence.room(room.roster), name, giveBack, room.arrival);
      room.tab = tab;
      presence.add(tab);
    }
  }

  private void unlist(Joined room) {
    if (room.tab != null) presence.remove(room.tab, false);
    room.tab = null;
  }

  /** See {@link MemberNote.Member#name}. */
  private String nameIn(Joined room) {
    return room.tab instanceof Tab tab
        ? tab.name
        : "{\"user\":" + person.user + ",\"id\":" + room.id;
  }

  private long silentNanos() {
    return presence.nowNanos() - heardNanos;
  }

  private @Nullable Joined find(Predicate<Joined> isWanted) {
    for (Joined room : rooms) if (isWanted.test(room)) return room;
    return null;
  }
}
