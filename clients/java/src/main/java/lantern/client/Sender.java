package lantern.client;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes one attempt at a request, and moves to the next replica when one fails. */
final class Sender {
  /** Far more than a cluster has. Misspelt topics could name any number. */
  private static final int MAX_HOMES = 1_000;

  private final HttpClient http;
  private final List<URI> replicas;
  private final @Nullable Supplier<String> token;
  private final Map<String, Route> routes = new HashMap<>();

  Sender(HttpClient http, List<URI> replicas, @Nullable Supplier<String> token) {
    this.http = http;
    this.replicas = replicas;
    this.token = token;
  }

  /** Each home has its own, so that one that is down drives no other off a good replica. */
  synchronized Route routeTo(String home) {
    if (routes.size() > MAX_HOMES) routes.clear();
    return routes.computeIfAbsent(home, name -> new Route(replicas.size()));
  }

  Reply send(Route route, List<Pending> events) throws InterruptedException {
    var standing = route.standingRefusal(Moment.now().steadyMillis());
    if (standing.isPresent()) return standing.get();
    int index = route.replica();
    var reply = post(route, replicas.get(index), events);
    if (reply instanceof Reply.Whole(var refusal, var retryAfter) && refusal.is("overloaded")) {
      retryAfter.ifPresent(millis -> route.pause(refusal, millis, Moment.now().steadyMillis()));
    }
    if (IntStream.range(0, events.size())
        .anyMatch(i -> reply.result(i) instanceof Failure failure && failure.passing())) {
      route.failed(index);
    }
    return reply;
  }

  private Reply post(Route route, URI replica, List<Pending> events) throws InterruptedException {
    byte[] body = Wire.request(events);
    var request =
        HttpRequest.newBuilder(replica)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    try {
      authorize(request);
    } catch (IOException e) {
      return new Reply.Whole("no_token", String.valueOf(e.getMessage()));
    }
    // A request's own timeout ends with the headers, and a replica can stall after those.
    long startMillis = Moment.now().steadyMillis();
    var exchange = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      var response = exchange.get(route.timeoutMillis(body.length), TimeUnit.MILLISECONDS);
      route.answered(body.length, Moment.now().steadyMillis() - startMillis);
      return Wire.reply(
          response.statusCode(), response.body(), events.size(), retryAfterMillis(response));
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      if (e instanceof TimeoutException) route.timedOut(body.length);
      var cause = e instanceof ExecutionException ? e.getCause() : e;
      boolean unsent =
          cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
      return new Reply.Whole(
          unsent ? "unreachable" : Failure.OUTCOME_UNKNOWN, replica + " did not answer: " + cause);
    }
  }

  List<String> homes() throws IOException, InterruptedException {
    var route = routeTo("");
    for (int left = replicas.size() - 1; ; left--) {
      int index = route.replica();
      try {
        return homesOf(replicas.get(index).resolve("homes"), route.timeoutMillis(0));
      } catch (IOException e) {
        route.failed(index);
        if (left == 0) throw e;
      }
    }
  }

  private List<String> homesOf(URI uri, long timeoutMillis)
      throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(uri);
    authorize(request);
    var exchange = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      var response = exchange.get(timeoutMillis, TimeUnit.MILLISECONDS);
      return Wire.homes(response.statusCode(), response.body());
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      throw new IOException(
          uri + " did not answer: " + (e.getCause() == null ? e : e.getCause()), e);
    }
  }

  private void authorize(HttpRequest.Builder request) throws IOException {
    try {
      if (token != null) request.header("Authorization", "Bearer " + token.get().strip());
    } catch (Exception e) {
      // The exception's text is left out, since that of a bad header would hold the token.
      throw new IOException("the token supplier failed with " + e.getClass().getName());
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
