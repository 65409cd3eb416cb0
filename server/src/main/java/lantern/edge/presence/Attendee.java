package lantern.edge.presence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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
  private static final long LOST_NANOS = SECONDS.toNanos(10);
  private static final long UNLISTED_NANOS = PROBE_NANOS + SECONDS.toNanos(30);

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
    long joinedNanos;
    boolean isWatching;

    /** It has had a roster with itself in it. An earlier one may be from long ago. */
    boolean hasSeenItself;

    /** Null while it is not listed. */
    @Nullable Tab tab;

    Joined(Topic topic, Topic roster) {
      this.topic = topic;
      this.roster = roster;
    }
  }

  private final Presence presence;

  /** Null once the connection has ended. */
  private @Nullable RosterWatches connection;

  private final List<Joined> rooms = new ArrayList<>(1);
  private Person person;
  private long heardNanos;
  private long probedNanos;

  Attendee(Presence presence, RosterWatches connection, Person person) {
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
    if (!id.equals(room.id)) rename(room);
    room.id = id;
    room.state = state;
    update(room);
  }

  public void leave(Topic topic) {
    if (find(it -> it.topic.equals(topic)) instanceof Joined room) leave(room);
  }

  /** Takes a new token's grant, which may cover fewer rooms. */
  public void permit(Predicate<Topic> topics) {
    for (Joined room : List.copyOf(rooms)) {
      if (topics.test(room.topic)) continue;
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

  /**
   * Its connection has ended.
   *
   * @param mayReturn false if its user has gone for certain, and is to be unlisted at once
   */
  public void end(boolean mayReturn) {
    if (connection == null) return;
    connection = null;
    if (silentNanos() < PROBE_NANOS) heardNanos = presence.nowNanos() - PROBE_NANOS;
    for (Joined room : List.copyOf(rooms)) {
      if (mayReturn && room.tab instanceof Tab tab) {
        presence.noteEnded(tab);
        update(room);
      } else {
        leave(room);
      }
    }
  }

  // What the watches of its rosters bring.

  void watching(Topic roster) {
    if (!(find(it -> it.roster.equals(roster)) instanceof Joined room)) return;
    room.isWatching = true;
    update(room);
  }

  /** Returns the topic under which the client is to be sent this roster, or null for none. */
  @Nullable Topic take(Topic roster, byte[] json) {
    if (!(find(it -> it.roster.equals(roster)) instanceof Joined room)) return null;
    boolean isOnlyACount = json.length < 2 || json[json.length - 2] != ']';
    if (room.tab instanceof Tab tab) {
      tab.room.noteRoster(isOnlyACount);
      if (!room.hasSeenItself) {
        room.hasSeenItself = isOnlyACount || new String(json, UTF_8).contains(tab.name);
      }
    }
    if (!room.hasSeenItself) return null;
    presence.meters.rosters.increment();
    return room.topic;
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

  void leave(Tab tab) {
    if (find(it -> tab.equals(it.tab)) instanceof Joined room) leave(room);
  }

  void review() {
    if (connection == null) {
      if (silentNanos() >= UNLISTED_NANOS) List.copyOf(rooms).forEach(this::leave);
      return;
    }
    if (presence.nowNanos() - probedNanos >= PROBE_NANOS) {
      probedNanos = presence.nowNanos();
      connection.wire.probe();
    }
    if (silentNanos() >= LOST_NANOS) List.copyOf(rooms).forEach(this::update);
  }

  private @Nullable Joined enter(Topic topic, RosterWatches connection) {
    if (topic.project().getBytes(UTF_8).length > MAX_PROJECT_BYTES) {
      String message = "presence needs a topic whose first two segments are under 180 bytes";
      connection.refuseJoin(topic.name(), ErrorCode.BAD_TOPIC, message);
      return null;
    }
    if (rooms.size() == MAX_ROOMS) {
      String message = "a connection may be in 8 rooms; leave one first";
      connection.refuseJoin(topic.name(), ErrorCode.TOO_MANY_TOPICS, message);
      return null;
    }
    var room = new Joined(topic, rosterOf(topic));
    rooms.add(room);
    presence.attendees.add(this);
    connection.watch(room.roster);
    return room;
  }

  private void leave(Joined room) {
    unlist(room);
    rooms.remove(room);
    if (rooms.isEmpty()) presence.attendees.remove(this);
    if (connection != null) connection.unwatch(room.roster);
  }

  private void rename(Joined room) {
    unlist(room);
    room.joinedNanos = presence.nowNanos();
  }

  /** Makes its listing match what is known of it. */
  private void update(Joined room) {
    if (!room.isWatching || silentNanos() >= UNLISTED_NANOS) {
      unlist(room);
      return;
    }
    String rest = ",\"info\":" + person.info + ",\"state\":" + room.state + "}";
    Tab tab = room.tab == null ? list(room, rest) : room.tab;
    boolean isLost = connection == null || silentNanos() >= LOST_NANOS;
    if (tab == null || (tab.rest.equals(rest) && tab.isLost == isLost)) return;
    tab.rest = rest;
    tab.isLost = isLost;
    tab.room.noteState();
  }

  private @Nullable Tab list(Joined room, String rest) {
    if (connection == null) return null;
    String name = "{\"user\":" + person.user + ",\"id\":" + room.id;
    int chars = name.length() + person.info.length() + 2 * room.roster.name().length();
    if (!(connection.wire.tryKeepPastClose(room.topic, TAB_BYTES + 2 * chars)
        instanceof Runnable giveBack)) {
      String message = "no room for more members of this user or project; retry later";
      expel(room.roster.name(), ErrorCode.OVERLOADED, message);
      return null;
    }
    Tab tab = presence.add(this, room.roster, name, rest, giveBack, room.joinedNanos);
    room.tab = tab;
    return tab;
  }

  private void unlist(Joined room) {
    if (room.tab != null) presence.remove(room.tab);
    room.tab = null;
  }

  private long silentNanos() {
    return presence.nowNanos() - heardNanos;
  }

  private @Nullable Joined find(Predicate<Joined> isWanted) {
    for (Joined room : rooms) if (isWanted.test(room)) return room;
    return null;
  }
}
