package lantern.edge.port.publishing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lantern.base.admission.Outcome;
import lantern.base.admission.Party;
import lantern.base.meter.Refusals;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.limits.Counters;
import lantern.edge.port.limits.RequestResults;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Refusal;
import org.jspecify.annotations.Nullable;

/** Words the replies to publishes, and counts them. */
public final class PublishReplies {
  static final int FAILED_DEPENDENCY = 424;

  /** Of a usual event's result. */
  private static final long RESULT_BYTES = 128;

  private static final String PAST_CAPACITY = "the home is offered more than it can store";
  static final HttpReply TURNED_AWAY =
      HttpReply.of(
          new Refusal(ErrorCode.OVERLOADED, "not stored: " + PAST_CAPACITY + "; retry later"));

  private final Counters results;
  private final RequestResults requests;
  private final Refusals refusals;

  /** In the reply that is being written. A failure outranks a caller's mistake. */
  private @Nullable ErrorCode worst;

  /** Since the last report. Telling the process's meter of each would cost more than refusing. */
  private final Map<Party, Integer> turnedAway = new HashMap<>();

  PublishReplies(Counters results, RequestResults requests, Refusals refusals) {
    this.requests = requests;
    this.results = results;
    this.refusals = refusals;
  }

  public static Counters newResults() {
    return new Counters(
        Stream.of(
            "stored",
            "duplicate",
            "overloaded",
            "home_unreachable",
            "not_ready",
            "outcome_unknown"));
  }

  public void countRefused(Refusal refusal) {
    countRefused(refusal.code(), 1);
  }

  void countRefused(ErrorCode code, int count) {
    results.add(JsonWriter.wireName(code), count);
    requests.add(code, count);
  }

  /** For a request that the door refused unparsed. */
  HttpReply turnedAway(Party party) {
    turnedAway.merge(party, 1, Integer::sum);
    return TURNED_AWAY;
  }

  /** Call it several times a second. */
  public void report(long nowNanos) {
    turnedAway.forEach(
        (party, count) -> {
          String project = party.isMixed() ? party.home().name() + "/*" : party.project();
          countRefused(ErrorCode.OVERLOADED, count);
          refusals.add(project, Refusals.CAPACITY, count, nowNanos);
        });
    turnedAway.clear();
  }

  HttpReply of(List<Topic> topics, boolean isArray, List<Outcome> outcomes) {
    var json = new JsonWriter(RESULT_BYTES * outcomes.size());
    if (isArray) json.open('[');
    int status = 200;
    int stored = 0;
    worst = null;
    for (int i = 0; i < outcomes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      int own = write(json, topics.get(i), outcome);
      if (own != 200) status = isArray ? FAILED_DEPENDENCY : own;
      if (outcome instanceof Outcome.Stored done && !done.duplicate()) stored++;
    }
    results.add("stored", stored);
    if (worst == null) requests.addStored();
    else requests.add(worst, 1);
    return HttpReply.json(status, isArray ? json.close(']') : json);
  }

  /** One concatenation, since this is done for every event. */
  private static String stored(Topic topic, Cursor cursor, boolean duplicate) {
    return "{\"topic\":\""
        + JsonWriter.escape(topic.name())
        + "\",\"seq\":"
        + cursor.seq()
        + ",\"cursor\":\""
        + cursor.renamedFor(topic)
        + "\",\"duplicate\":"
        + duplicate
        + "}";
  }

  /** Returns the status that this outcome has when it stands alone. */
  private int write(JsonWriter json, Topic topic, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Stored(Cursor cursor, boolean duplicate, _) -> {
        json.rawElement(stored(topic, cursor, duplicate));
        if (duplicate) results.add("duplicate", 1);
        yield 200;
      }
      case Outcome.WrongSeq(long head) ->
          failed(
              about(topic, json).member("head", head),
              ErrorCode.WRONG_SEQ,
              "a seq given for this topic was not the next number, so nothing was stored on it");
      case Outcome.Owned(long head) ->
          failed(
              about(topic, json).member("head", head),
              ErrorCode.FORBIDDEN,
              "not stored: this topic has an owner, and takes only that writer's events. If it is"
                  + " an outbox's board, change its database instead");
      case Outcome.Refused.NOT_UPGRADED ->
          failed(
              about(topic, json),
              ErrorCode.NOT_READY,
              "not stored: a replica of 0.7.0 is below feature level 3; see `lantern status`");
      case Outcome.Refused.OVERLOADED -> shed(json, topic, Refusals.CAPACITY, PAST_CAPACITY);
      case Outcome.Refused.NO_DISK_SPACE -> shed(json, topic, "disk", "disks are full");
      case Outcome.Refused.TOO_MANY_TOPICS ->
          shed(json, topic, "topics_in_memory", "new topics come faster than disks take them");
      case Outcome.Refused.TOO_MANY_KEYS ->
          shed(json, topic, "keys", "this project has used its share of the memory for keys");
      case Outcome.Refused.TOO_MANY_KEPT_VALUES ->
          shed(
              json,
              topic,
              "kept_values",
              "this project has used its share of the home's room for kept values");
      case Outcome.Refused.MAY_NOT_SKIP ->
          failed(
              about(topic, json),
              ErrorCode.FORBIDDEN,
              "not stored: a reset that skips numbers needs this topic in the token's reset grant");
      case Outcome.Refused.HOME_UNREACHABLE ->
          failed(
              about(topic, json),
              ErrorCode.HOME_UNREACHABLE,
              "not stored: the home cannot be reached, or has no majority; retry later");
      case Outcome.Unknown _, Outcome.Heads _ ->
          failed(
              about(topic, json),
              ErrorCode.OUTCOME_UNKNOWN,
              "perhaps stored: retry with the same key or seq before this topic's next event");
    };
  }

  private static JsonWriter about(Topic topic, JsonWriter json) {
    return json.open('{').member("topic", topic.name());
  }

  private int shed(JsonWriter json, Topic topic, String limit, String why) {
    refusals.add(topic.project(), limit, 1, System.nanoTime());
    return failed(about(topic, json), ErrorCode.OVERLOADED, "not stored: " + why + "; retry later");
  }

  private int failed(JsonWriter json, ErrorCode code, String advice) {
    HttpReply.error(json, code, advice).close('}');
    results.add(JsonWriter.wireName(code), 1);
    if (worst == null || RequestResults.isFailure(code)) worst = code;
    return code.httpStatus();
  }
}
