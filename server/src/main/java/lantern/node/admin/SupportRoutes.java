package lantern.node.admin;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.base.access.Origins;
import lantern.base.access.Verdict;
import lantern.base.cluster.Region;
import lantern.base.meter.ProjectUsage;
import lantern.base.meter.UsageLedger;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topic;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.Timestamps;
import lantern.edge.port.records.ConnectionQuery;
import lantern.edge.port.records.SupportDesk;

/**
 * The paths for support staff that replicas and gateways both have.
 *
 * @param process a replica's ID, or a gateway's admin address
 */
record SupportRoutes(
    String process,
    Region region,
    Access access,
    Supplier<Origins> origins,
    SupportDesk desk,
    Freshness freshness,
    UsageLedger ledger) {
  static final int MAX_LIMIT = 1000;

  private static final int DEFAULT_LIMIT = 100;
  private static final int DEFAULT_EVENTS = 20;
  private static final int MAX_EVENTS = 100;

  /** Finds the answer, which is sent as JSON. */
  interface Question {
    Object answer(URI url) throws Refusal, ReplicaProbe.Stuck;
  }

  /** Empty if the path is not one of these. The guard has checked that the token is an admin's. */
  Optional<AdminReply> route(String method, String path, AdminRequest request)
      throws ReplicaProbe.Stuck {
    Question question =
        switch (method + " " + path) {
          case "GET /v1/connections" ->
              url -> connections(AdminQuery.of(url, "sub", "topic", "limit"));
          case "GET /v1/usage" ->
              url -> usage(AdminQuery.of(url, "after", "project", "busiest", "limit"));
          case "GET /v1/topic" -> url -> topic(topicQuery(url), Guard.bearer(request.headers()));
          default -> null;
        };
    return question == null ? Optional.empty() : Optional.of(reply(question, request));
  }

  static AdminQuery topicQuery(URI url) throws Refusal {
    return AdminQuery.of(url, "topic", "since", "limit");
  }

  /** With auth off, nothing else would stop a page that has pointed its own name at this port. */
  AdminReply reply(Question question, AdminRequest request) throws ReplicaProbe.Stuck {
    var headers = request.headers();
    var objection = origins.get().objection(headers.get("Origin"), headers.get("Host"));
    if (!access.isOn() && objection.isPresent())
      return AdminReply.error(403, "forbidden", objection.get());
    try {
      return AdminReply.json(200, question.answer(request.url()));
    } catch (Refusal refusal) {
      var code = refusal.code();
      return AdminReply.error(code.httpStatus(), JsonWriter.wireName(code), refusal.advice());
    }
  }

  private ConnectionsView connections(AdminQuery query) throws Refusal, ReplicaProbe.Stuck {
    String user = query.text("sub").map(Verdict.Accepted::userOf).orElse(null);
    var wanted =
        new ConnectionQuery(
            user, query.topic().orElse(null), query.count("limit", DEFAULT_LIMIT, MAX_LIMIT));
    var found = ReplicaProbe.await(desk.connections(wanted));
    var now = new ConnectionView.Now(System.currentTimeMillis(), System.nanoTime());
    return ConnectionsView.of(found, it -> ConnectionView.of(it, process, region, now), now);
  }

  private UsageView usage(AdminQuery query) throws Refusal {
    String after = query.text("after").orElse("");
    var named = Set.copyOf(query.texts("project"));
    Predicate<String> wanted =
        name -> name.compareTo(after) > 0 && (named.isEmpty() || named.contains(name));
    int busiest = query.count("busiest", 0, MAX_LIMIT);
    if (busiest > 0) {
      var first = ledger.first(busiest, ProjectUsage.BUSIEST_FIRST, wanted, System.nanoTime());
      return new UsageView(first, null, ledger.others(), List.of());
    }
    int limit = query.count("limit", MAX_LIMIT, MAX_LIMIT);
    var oneTooMany = ledger.first(limit + 1, ProjectUsage.BY_NAME, wanted, System.nanoTime());
    return UsageView.NONE.plus(new UsageView(oneTooMany, null, ledger.others(), List.of()), limit);
  }

  private TopicView topic(AdminQuery query, Optional<String> token)
      throws Refusal, ReplicaProbe.Stuck {
    Topic topic =
        desk.names()
            .resolve(
                query.text("topic").orElseThrow(() -> Refusal.badRequest("the URL needs ?topic=")));
    var since = query.text("since");
    return new TopicLookup(desk.topics(), freshness, topic)
        .read(
            query.count("limit", DEFAULT_EVENTS, MAX_EVENTS),
            since.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(Timestamps.parseSince(since.get())),
            mayReadData(topic, token));
  }

  /** The claim {@code admin} grants no topic. */
  private boolean mayReadData(Topic topic, Optional<String> token) throws Refusal {
    Grant grant = Refusal.unlessAccepted(access.verify(token.orElse(""))).grant();
    return grant.maySubscribe(topic);
  }
}
