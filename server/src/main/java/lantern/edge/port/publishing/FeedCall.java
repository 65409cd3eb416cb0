package lantern.edge.port.publishing;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import lantern.base.access.Grant;
import lantern.base.admission.FeedSwitch;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.topic.Cursor;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.protocol.FeedBody;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.RevokedTokens;
import lantern.edge.port.protocol.TopicNames;

/** One request to {@code POST /v1/feeds}. */
record FeedCall(FeedBody body, List<Topic> parts) {
  static FeedCall of(FeedBody body, Grant by, TopicNames names, RevokedTokens revoked)
      throws Refusal {
    List<Topic> parts = names.resolveFeed(body.feed());
    Topic any = parts.getFirst();
    revoked.checkWriter(by, any.home());
    if (!by.mayPublish(any) || !by.maySkipNumbers(any)) {
      String advice = "to switch a feed, the token's publish and reset grants must both cover ";
      throw new Refusal(ErrorCode.FORBIDDEN, advice + body.feed());
    }
    return new FeedCall(body, parts);
  }

  void start(PublishService publisher, Consumer<HttpReply> caller) {
    new FeedSwitch(Feed.ofPart(parts.getFirst()), body.isOn())
        .start(publisher, System::nanoTime, outcomes -> caller.accept(reply(outcomes)));
  }

  private HttpReply reply(List<Outcome> outcomes) {
    var json = new JsonWriter().open('{').member("feed", body.feed());
    var cursors = new StringJoiner(",");
    for (int i = 0; i < outcomes.size(); i++) {
      if (!(outcomes.get(i) instanceof Outcome.Stored(Cursor at, _, _)))
        return failure(json, outcomes.get(i));
      cursors.add(at.renamedFor(parts.get(i)).toString());
    }
    if (body.isOn()) json.member("cursor", cursors.toString());
    return HttpReply.json(200, json.close('}'));
  }

  private static HttpReply failure(JsonWriter json, Outcome outcome) {
    if (outcome instanceof Outcome.WrongSeq)
      return HttpReply.of(Refusal.badRequest("this feed has been turned on 128 times, its limit"));
    String advice =
        outcome instanceof Outcome.Owned
            ? "another call has asked for the opposite; repeat the request to overrule it"
            : "some of the feed's parts may not have been switched; repeat the request";
    HttpReply.error(json, RevokeCall.codeOf(outcome), advice);
    return HttpReply.json(PublishReplies.FAILED_DEPENDENCY, json.close('}'));
  }
}
