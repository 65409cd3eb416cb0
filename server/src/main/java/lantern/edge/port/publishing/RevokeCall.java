package lantern.edge.port.publishing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import lantern.base.access.Grant;
import lantern.base.admission.HomesQuestion;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.meter.RevocationMeters;
import lantern.base.revoked.Revocation;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.RevokedTokens;
import lantern.edge.port.protocol.TopicNames;

/** One request to {@code POST /v1/revoke}. It is answered once every home has been tried. */
final class RevokeCall {
  private static final String STORED = "stored";

  /** Stands for the homes that this process has yet to list. */
  private static final String UNLISTED_HOMES = "*";

  private final TopicNames names;
  private final List<Region> homes;
  private final RevocationMeters meters;
  private final Consumer<HttpReply> caller;
  private final Map<Region, String> results = new HashMap<>();
  private boolean lacksAHome;

  /** A caller that repeats the call needs it, or would void newer tokens each time. */
  private OptionalLong before = OptionalLong.empty();

  RevokeCall(TopicNames names, RevocationMeters meters, Consumer<HttpReply> caller) {
    this.names = names;
    this.homes = names.topology().regions();
    this.meters = meters;
    this.caller = caller;
  }

  void start(Revocation revocation, Grant by, RevokedTokens revoked, PublishService publisher)
      throws Refusal {
    long askedAtNanos = System.nanoTime();
    if (revocation.key().claim() == Claim.SUB) before = OptionalLong.of(revocation.before());
    var bars = new HashMap<Region, ErrorCode>();
    for (Region home : homes) {
      // Each revocation goes to every home, so this region's own stands in for one that it lacks.
      var judge = names.serves(home) ? home : names.region();
      revoked.barToWriter(by, judge).ifPresent(bar -> bars.put(home, bar));
    }
    bars.forEach((home, bar) -> note(home, JsonWriter.wireName(bar)));
    for (Region home : homes) {
      if (bars.containsKey(home)) continue;
      revocation.storeIn(
          home,
          names.topology(),
          publisher,
          askedAtNanos,
          failure -> {
            lacksAHome |= failure.equals(Optional.of(HomesQuestion.LACKS_A_HOME));
            note(home, failure.map(RevokeCall::codeOf).map(JsonWriter::wireName).orElse(STORED));
          });
    }
  }

  private void note(Region home, String result) {
    results.put(home, result);
    if (results.size() < homes.size()) return;
    var json = new JsonWriter().open('{').name("homes").open('{');
    for (Region each : homes) json.member(each.name(), results.getOrDefault(each, ""));
    lacksAHome |= !homes.containsAll(names.topology().regions());
    if (lacksAHome) json.member(UNLISTED_HOMES, JsonWriter.wireName(ErrorCode.NOT_READY));
    boolean isWhole = !lacksAHome && results.values().stream().allMatch(STORED::equals);
    (isWhole ? meters.stored : meters.incomplete).increment();
    int status = isWhole ? 200 : PublishReplies.FAILED_DEPENDENCY;
    json.close('}');
    if (!isWhole) before.ifPresent(second -> json.member("before", second));
    caller.accept(HttpReply.json(status, json.close('}')));
  }

  static ErrorCode codeOf(Outcome failure) {
    return switch (failure) {
      case Outcome.Refused.HOME_UNREACHABLE -> ErrorCode.HOME_UNREACHABLE;
      case Outcome.Refused.NOT_UPGRADED -> ErrorCode.NOT_READY;
      case Outcome.WrongSeq _ -> ErrorCode.NOT_READY;
      case Outcome.Refused _ -> ErrorCode.OVERLOADED;
      default -> ErrorCode.OUTCOME_UNKNOWN;
    };
  }
}
