package lantern.gateway;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.access.Grant;
import lantern.delivery.ErrorCode;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.publish.Publisher;
import lantern.topic.Cursor;
import lantern.topic.Topic;

/** Answers {@code POST /v1/publish}. */
record Publishes(
    Publisher publisher, TopicNames names, Admission admission, Counters results, Executor loop) {
  private static final int FAILED_DEPENDENCY = 424;

  /** Of a usual event's result. */
  private static final long RESULT_BYTES = 128;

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

  void publish(Upload upload, Grant grant, Consumer<Reply> answer) throws Refusal {
    if (!admission.takesPublishes()) throw admission.refuse(Admission.Reason.STOPPING);
    PublishBody body = upload.parse(names);
    for (Draft draft : body.drafts()) {
      if (!grant.mayPublish(draft.topic())) {
        String advice = "the token's publish patterns do not cover " + draft.topic();
        throw new Refusal(ErrorCode.FORBIDDEN, advice);
      }
    }
    long askedNanos = System.nanoTime();
    publisher.publish(
        body.drafts(),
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
      case Outcome.Refused.OVERLOADED ->
          failed(
              about(draft, json),
              ErrorCode.OVERLOADED,
              "not stored: too much is waiting; retry later");
      case Outcome.Refused.NO_DISK_SPACE ->
          failed(
              about(draft, json), ErrorCode.OVERLOADED, "not stored: disks are full; retry later");
      case Outcome.Refused.TOO_MANY_TOPICS ->
          failed(
              about(draft, json),
              ErrorCode.OVERLOADED,
              "not stored: no room for a new topic; give the replicas more memory");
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

  private int failed(JsonWriter json, ErrorCode code, String advice) {
    Reply.error(json, code, advice).close('}');
    results.add(JsonWriter.wireName(code), 1);
    return code.httpStatus();
  }
}
