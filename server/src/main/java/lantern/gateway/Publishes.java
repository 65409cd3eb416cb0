package lantern.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.access.Grant;
import lantern.delivery.ErrorCode;
import lantern.gateway.wire.Valve;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.publish.Publisher;
import lantern.topic.Cursor;
import lantern.topic.Topic;

/** Answers {@code POST /v1/publish}. */
record Publishes(
    Publisher publisher,
    TopicNames names,
    Admission admission,
    Counters results,
    ScheduledExecutorService loop) {
  private static final int FAILED_DEPENDENCY = 424;

  /** Of a usual event's result. */
  private static final long RESULT_BYTES = 128;

  /** So that a client which retries at once does not feed the overload, nor come in waves. */
  private static final long FLOOD_ANSWER_MAX_MILLIS = 4000;

  /** Long enough for a sudden flood to fill its share with text that has cost nothing to parse. */
  private static final long POSTPONE_MILLIS = 100;

  static Counters newResults() {
    return new Counters(
        Stream.of(
            "stored",
            "duplicate",
            "overloaded",
            "home_unreachable",
            "not_ready",
            "outcome_unknown"));
  }

  /**
   * @param valve is paused while the request waits, so that the next one does not overtake it
   */
  void publish(Upload upload, Grant grant, Valve valve, Consumer<Reply> answer) throws Refusal {
    if (!admission.takesPublishes()) throw admission.refuse(Admission.Reason.STOPPING);
    if (!upload.isShed()) upload.finish();
    var endOfWait = upload.postpone();
    if (endOfWait.isEmpty()) {
      take(upload, grant, answer);
      return;
    }
    valve.pause();
    Runnable later =
        () -> {
          endOfWait.get().run();
          valve.unpause();
          try {
            take(upload, grant, answer);
          } catch (Refusal refusal) {
            countRefused(refusal);
            answer.accept(Reply.of(refusal));
          }
        };
    loop.schedule(later, POSTPONE_MILLIS, MILLISECONDS);
  }

  private void take(Upload upload, Grant grant, Consumer<Reply> answer) throws Refusal {
    if (upload.isShed()) {
      var refusal =
          new Refusal(
              ErrorCode.OVERLOADED, "not stored: this project has too much waiting; retry later");
      countRefused(refusal);
      long waitMillis = ThreadLocalRandom.current().nextLong(FLOOD_ANSWER_MAX_MILLIS);
      loop.schedule(() -> answer.accept(Reply.of(refusal)), waitMillis, MILLISECONDS);
      return;
    }
    PublishBody body = upload.parse(names);
    var drafts = new ArrayList<Draft>(body.drafts().size());
    for (Draft draft : body.drafts()) {
      if (!grant.mayPublish(draft.topic())) {
        String advice = "the token's publish patterns do not cover " + draft.topic();
        throw new Refusal(ErrorCode.FORBIDDEN, advice);
      }
      boolean maySkip = draft.isReset() && grant.maySkipNumbers(draft.topic());
      drafts.add(maySkip ? draft.allowedToSkip() : draft);
    }
    long askedNanos = System.nanoTime();
    publisher.publish(
        drafts,
        outcomes ->
            loop.execute(
                () -> {
                  admission.meters.acknowledgement.add(
                      System.nanoTime() - askedNanos, outcomes.size());
                  answer.accept(reply(body, outcomes));
                }));
  }

  void countRefused(Refusal refusal) {
    results.add(JsonWriter.wireName(refusal.code()), 1);
  }

  private Reply reply(PublishBody body, List<Outcome> outcomes) {
    var json = new JsonWriter(RESULT_BYTES * outcomes.size());
    if (body.isArray()) json.open('[');
    int status = 200;
    int stored = 0;
    for (int i = 0; i < outcomes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      int own = write(json, body.drafts().get(i), outcome);
      if (own != 200) status = body.isArray() ? FAILED_DEPENDENCY : own;
      if (outcome instanceof Outcome.Stored done && !done.duplicate()) stored++;
    }
    results.add("stored", stored);
    return Reply.json(status, body.isArray() ? json.close(']') : json);
  }

  /** One concatenation, since this is done for every event. */
  private static String stored(Topic topic, Cursor cursor, boolean duplicate) {
    return "{\"topic\":\""
        + JsonWriter.escape(topic.name())
        + "\",\"seq\":"
        + cursor.seq()
        + ",\"cursor\":\""
        + cursor
        + "\",\"duplicate\":"
        + duplicate
        + "}";
  }

  /** Returns the status that this outcome has when it stands alone. */
  private int write(JsonWriter json, Draft draft, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Stored(Cursor cursor, boolean duplicate) -> {
        json.rawElement(stored(draft.topic(), cursor, duplicate));
        if (duplicate) results.add("duplicate", 1);
        yield 200;
      }
      case Outcome.WrongSeq(long head) ->
          failed(
              about(draft, json).member("head", head),
              ErrorCode.WRONG_SEQ,
              "a seq given for this topic was not the next number, so nothing was stored on it");
      case Outcome.Refused.OVERLOADED -> shed(json, draft, "publish_bytes", "too much is waiting");
      case Outcome.Refused.NO_DISK_SPACE -> shed(json, draft, "disk", "disks are full");
      case Outcome.Refused.TOO_MANY_TOPICS ->
          shed(json, draft, "topics_in_memory", "new topics come faster than disks take them");
      case Outcome.Refused.TOO_MANY_KEYS ->
          shed(json, draft, "keys", "this project has used its share of the memory for keys");
      case Outcome.Refused.MAY_NOT_SKIP ->
          failed(
              about(draft, json),
              ErrorCode.FORBIDDEN,
              "not stored: a reset that skips numbers needs this topic in the token's reset grant");
      case Outcome.Refused.HOME_UNREACHABLE ->
          failed(
              about(draft, json),
              ErrorCode.HOME_UNREACHABLE,
              "not stored: the home cannot be reached, or has no majority; retry later");
      case Outcome.Unknown() ->
          failed(
              about(draft, json),
              ErrorCode.OUTCOME_UNKNOWN,
              "perhaps stored: retry with the same key or seq before this topic's next event");
    };
  }

  private static JsonWriter about(Draft draft, JsonWriter json) {
    return json.open('{').member("topic", draft.topic().name());
  }

  private int shed(JsonWriter json, Draft draft, String limit, String why) {
    admission.meters.refusals.add(draft.topic().project(), limit, 1, System.nanoTime());
    return failed(about(draft, json), ErrorCode.OVERLOADED, "not stored: " + why + "; retry later");
  }

  private int failed(JsonWriter json, ErrorCode code, String advice) {
    Reply.error(json, code, advice).close('}');
    results.add(JsonWriter.wireName(code), 1);
    return code.httpStatus();
  }
}
