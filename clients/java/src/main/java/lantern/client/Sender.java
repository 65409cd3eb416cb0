package lantern.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Makes one attempt at a request, and moves to the next replica when one fails. */
final class Sender {
  /** Far more than a cluster has. Misspelt topics could name any number. */
  private static final int MAX_HOMES = 1_000;

  /** After this, a balancer's other servers are met by ordinary retries. */
  private static final long MEET_SERVERS_MILLIS = 2_000;

  /** A larger body is not used to ask for the time. */
  private static final int SMALL_BODY_BYTES = 4_000;

  private static final long SURVEY_MILLIS = 5_000;

  /** A balancer that picks at random repeats a server long before it has shown them all. */
  private static final int SURVEY_REPEATS = 3;

  private final HttpClient http;
  private final Endpoints endpoints;
  private final @Nullable TokenSource token;
  private final ArrivalWindows windows = new ArrivalWindows();
  private final Map<String, Route> routes = new HashMap<>();

  Sender(HttpClient http, Endpoints endpoints, @Nullable TokenSource token) {
    this.http = http;
    this.endpoints = endpoints;
    this.token = token;
  }

  /** Each home has its own, so that one that is down drives no other off a good replica. */
  synchronized Route routeTo(String home) {
    if (routes.size() > MAX_HOMES) routes.clear();
    return routes.computeIfAbsent(home, name -> new Route(name, endpoints.serving(name)));
  }

  Reply send(Route route, List<Pending> events) throws InterruptedException {
    var standing = route.standingRefusal(Moment.now().steadyMillis());
    if (standing.isPresent()) return standing.get();
    int index = route.replica();
    var replica = route.replicas.get(index).resolve("publish");
    double costMillis = route.costMillis(events);
    if (costMillis <= RequestPace.BURST_MILLIS && !windows.hasMetSeveral(replica)) {
      long waitMillis = route.pace.waitMillis(costMillis, Moment.now().steadyMillis());
      if (waitMillis > 0) Thread.sleep(waitMillis);
    }
    var reply = postInTime(route, replica, events);
    if (reply instanceof Reply.Whole(var refusal, var retryAfter) && refusal.isOfTokensLimit()) {
      // The refusal of a request that alone is over the limit says nothing about other topics.
      if (route.costMillis(events) > RequestPace.BURST_MILLIS) {
        return new Reply.PerEvent(Collections.nCopies(events.size(), refusal), retryAfter);
      }
      route.pace.refused(Moment.now().steadyMillis());
    }
    if (reply instanceof Reply.Whole(var refusal, var retryAfter) && refusal.is("overloaded")) {
      retryAfter.ifPresent(millis -> route.pause(refusal, millis, Moment.now().steadyMillis()));
    }
    for (int i = 0; i < events.size(); i++) {
      if (reply.result(i) instanceof Failure failure && failure.movesOn()) {
        route.failed(index);
        break;
      }
    }
    return reply;
  }

  /** Sends again at once if the window is refused, and for each new server that this meets. */
  private Reply postInTime(Route route, URI replica, List<Pending> events)
      throws InterruptedException {
    long untilMillis = Moment.now().steadyMillis() + MEET_SERVERS_MILLIS;
    for (boolean isFirst = true; ; isFirst = false) {
      var reply = post(route, replica, events);
      if (!(reply.result(0) instanceof Failure refusal) || refusal.clock().isEmpty()) return reply;
      long nowMillis = Moment.now().steadyMillis();
      windows.correct(replica, refusal.clock().get(), nowMillis);
      int bytes = events.stream().mapToInt(event -> event.json.length).sum();
      if (refusal.is("bad_request") && bytes > SMALL_BODY_BYTES) survey(route, replica);
      boolean goesOn = isFirst || (refusal.is("bad_request") && nowMillis < untilMillis);
      if (!goesOn) return new Reply.Whole("not_ready", refusal.message());
    }
  }

  /** Meets an address's other servers, by requests that hold no event. */
  private void survey(Route route, URI replica) throws InterruptedException {
    long untilMillis = Moment.now().steadyMillis() + SURVEY_MILLIS;
    for (int repeats = 0; repeats < SURVEY_REPEATS && Moment.now().steadyMillis() < untilMillis; ) {
      var body = new CountedBody(new byte[] {'[', ']'});
      var request = postOf(replica, body).header("Lantern-Window", ArrivalWindows.ASKS_THE_TIME);
      try {
        if (token != null) token.authorize(request);
      } catch (IOException e) {
        return; // The next attempt reports it.
      }
      var reply = exchange(route, request.build(), body, 0, SURVEY_MILLIS);
      if (!(reply instanceof Reply.Whole whole) || whole.failure().clock().isEmpty()) return;
      var reading = whole.failure().clock().get();
      repeats = windows.correct(replica, reading, Moment.now().steadyMillis()) ? repeats + 1 : 0;
    }
  }

  /** Giving up on an HTTP/2 request leaves its connection in use, though that may be dead. */
  private static HttpRequest.Builder requestTo(URI uri) {
    return HttpRequest.newBuilder(uri).version(HttpClient.Version.HTTP_1_1);
  }

  /** The application's client may refuse at once, as when its executor is full. */
  private CompletableFuture<HttpResponse<byte[]>> begin(HttpRequest request) {
    try {
      return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static HttpRequest.Builder postOf(URI replica, CountedBody body) {
    return requestTo(replica).header("Content-Type", "application/json").POST(body);
  }

  private Reply post(Route route, URI replica, List<Pending> events) throws InterruptedException {
    var body = new CountedBody(Wire.request(events));
    var request = postOf(replica, body);
    try {
      if (token != null) route.tokenLimit = RequestLimit.ofToken(token.authorize(request));
    } catch (IOException e) {
      return new Reply.Whole("no_token", String.valueOf(e.getMessage()));
    }
    long timeoutMillis = route.timeoutMillis(body.bytes());
    var now = Moment.now();
    long windowMillis =
        events.stream()
            .mapToLong(event -> event.arrivesWithinMillis(now))
            .reduce(timeoutMillis, Math::min);
    if (windowMillis <= 0) return new Reply.Whole("timeout", "its turn did not come in time");
    request.header("Lantern-Window", windows.header(replica, now.steadyMillis(), windowMillis));
    route.seal.toShow(now.steadyMillis()).ifPresent(seal -> request.header(HeldSeal.HEADER, seal));
    long landsByMillis = now.steadyMillis() + ArrivalWindows.landsWithinMillis(windowMillis);
    var reply = exchange(route, request.build(), body, events.size(), timeoutMillis);
    for (int i = 0; i < events.size(); i++) {
      if (reply.result(i) instanceof Failure failure
          && (failure.is(Failure.OUTCOME_UNKNOWN) || body.timesSent() > 1)) {
        var event = events.get(i);
        event.inDoubt = true;
        event.landsByMillis = Math.max(event.landsByMillis, landsByMillis);
      }
    }
    return reply;
  }

  private Reply exchange(
      Route route, HttpRequest request, CountedBody body, int count, long timeoutMillis)
      throws InterruptedException {
    // A request's own timeout ends with the headers, and a replica can stall after those.
    long startMillis = Moment.now().steadyMillis();
    var exchange = begin(request);
    try {
      var response = exchange.get(timeoutMillis, TimeUnit.MILLISECONDS);
      route.answered(body.bytes(), Moment.now().steadyMillis() - startMillis);
      noteSeal(route.seal, response);
      return Wire.reply(response.statusCode(), response.body(), count, retryAfterMillis(response));
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      if (e instanceof TimeoutException) route.timedOut(body.bytes());
      var cause = e instanceof ExecutionException ? e.getCause() : e;
      boolean unsent =
          body.timesSent() == 0
              && (cause instanceof ConnectException
                  || cause instanceof HttpConnectTimeoutException);
      return new Reply.Whole(
          unsent ? "unreachable" : Failure.OUTCOME_UNKNOWN,
          request.uri() + " did not answer: " + cause);
    }
  }

  private static void noteSeal(HeldSeal seal, HttpResponse<?> response) {
    var shown = response.request().headers().firstValue(HeldSeal.HEADER);
    var given = response.headers().firstValue(HeldSeal.HEADER);
    shown.ifPresent(it -> seal.answered(it, given, Moment.now().steadyMillis()));
  }

  void carryOut(RepeatableCall call, long timeoutMillis) throws InterruptedException {
    long untilMillis = Moment.now().steadyMillis() + timeoutMillis;
    var route = routeTo(call.home());
    for (int failures = 0; ; failures++) {
      int index = route.replica();
      var reply = attempt(call, route.replicas.get(index), route.timeoutMillis(0));
      if (!(reply instanceof Reply.Whole(var failure, var retryAfter))) return;
      if (failure.movesOn()) route.failed(index);
      long waitMillis = retryAfter.orElse(0) + SocketThread.backoffMillis(failures);
      if (!failure.passing() || Moment.now().steadyMillis() + waitMillis >= untilMillis) {
        throw new PublishException(failure);
      }
      Thread.sleep(waitMillis);
    }
  }

  private Reply attempt(RepeatableCall call, URI replica, long timeoutMillis)
      throws InterruptedException {
    var body = new CountedBody(JsonText.of(call.body()).getBytes(UTF_8));
    var request = postOf(replica.resolve(call.path()), body);
    try {
      if (token != null) token.authorize(request);
    } catch (IOException e) {
      return new Reply.Whole("no_token", String.valueOf(e.getMessage()));
    }
    try {
      var answer = answerTo(request.build(), timeoutMillis);
      return call.judge()
          .apply(answer.body())
          .orElseGet(
              () -> Wire.reply(answer.statusCode(), answer.body(), 1, retryAfterMillis(answer)));
    } catch (IOException e) {
      return new Reply.Whole("unreachable", String.valueOf(e.getMessage()));
    }
  }

  List<String> homes() throws IOException, InterruptedException {
    var route = routeTo("");
    for (int left = route.replicas.size() - 1; ; left--) {
      int index = route.replica();
      try {
        return homesOf(route.replicas.get(index).resolve("homes"), route.timeoutMillis(0));
      } catch (IOException e) {
        route.failed(index);
        if (left == 0) throw e;
      }
    }
  }

  private List<String> homesOf(URI uri, long timeoutMillis)
      throws IOException, InterruptedException {
    var request = requestTo(uri);
    if (token != null) token.authorize(request);
    var response = answerTo(request.build(), timeoutMillis);
    return Wire.homes(response.statusCode(), response.body());
  }

  private HttpResponse<byte[]> answerTo(HttpRequest request, long timeoutMillis)
      throws IOException, InterruptedException {
    var exchange = begin(request);
    try {
      return exchange.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      throw new IOException(
          request.uri() + " did not answer: " + (e.getCause() == null ? e : e.getCause()), e);
    }
  }

  /** A replica gives seconds, and a proxy may give a date. */
  private static OptionalLong retryAfterMillis(HttpResponse<?> response) {
    String text = response.headers().firstValue("Retry-After").orElse("");
    if (text.isEmpty()) return OptionalLong.empty();
    try {
      long millis =
          text.matches("\\d{1,9}")
              ? Long.parseLong(text) * 1_000
              : RFC_1123_DATE_TIME.parse(text, Instant::from).toEpochMilli()
                  - Moment.now().wallMillis();
      return millis > 0 ? OptionalLong.of(millis) : OptionalLong.empty();
    } catch (DateTimeParseException e) {
      return OptionalLong.empty();
    }
  }
}
