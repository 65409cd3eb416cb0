package lantern.node.admin;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.Notation;
import lantern.node.admin.ClusterView.Answer;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.replica.Controls.Change;

/** Calls the admin ports that a config lists, all at once. The token is empty when auth is off. */
public final class AdminClient implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 3000;
  private static final long TIMEOUT_MAX_MILLIS = 15_000;
  private static final int ANSWER_MAX_BYTES = 1 << 20;
  private static final String NOT_LANTERN =
      "what answers at its admin address is not Lantern's admin port";

  /** A call to such an address would reach the caller's own machine. */
  private static final Pattern ANY_HOST = Pattern.compile("(0\\.0\\.0\\.0|\\[[0:]+]):");

  private final Supplier<Config> config;
  private final Duration timeout;
  private final HttpClient http;
  private final CallQueues calls = new CallQueues();

  public AdminClient(Config config) {
    this(config, 0);
  }

  /**
   * @param startMillis how long the asking tool took to start. On busy cores its first request is
   *     slow for the same reason, which is no replica's fault, so it waits that long
   */
  public AdminClient(Config config, long startMillis) {
    this(() -> config, startMillis);
  }

  AdminClient(Supplier<Config> config, long startMillis) {
    this.config = config;
    this.timeout = Duration.ofMillis(Math.clamp(startMillis, TIMEOUT_MILLIS, TIMEOUT_MAX_MILLIS));
    this.http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(timeout)
            .build();
  }

  /** A replica that does not answer is part of the view, so this never fails. */
  public ClusterView view(Optional<String> token) {
    var asked =
        config.get().topology().regions().stream().map(region -> ask(region, token)).toList();
    return ClusterView.of(Instant.now(), asked.stream().map(CompletableFuture::join).toList());
  }

  public RegionView view(Region region, Optional<String> token) {
    return ask(region, token).join();
  }

  /** Of every listed replica, and of every gateway that one of them serves, by their names. */
  Map<String, String> adminAddresses(ClusterView view) {
    var addresses = new LinkedHashMap<String, String>();
    config
        .get()
        .replicas()
        .forEach(it -> addresses.put(it.id().name(), Notation.hostAndPort(it.admin())));
    view.regions().stream()
        .flatMap(region -> region.gateways().stream())
        .forEach(it -> addresses.put(it.state().gateway(), it.state().gateway()));
    return addresses;
  }

  /**
   * Gives one process's answer to {@code take}, on any thread. The result says why there was none.
   */
  <T> CompletableFuture<Optional<String>> get(
      String name, String path, Optional<String> token, Class<T> type, Consumer<T> take) {
    String address = LoopbackName.addressIn(name);
    if (ANY_HOST.matcher(address).lookingAt()
        || LoopbackName.parse(name).filter(it -> !it.isOnThisMachine()).isPresent()) {
      return CompletableFuture.completedFuture(
          Optional.of("cannot be asked; start it with an --admin address that others can reach"));
    }
    return CompletableFuture.completedFuture(address)
        .thenCompose(at -> send(request(at, path, token)))
        .thenApply(reply -> read(reply, type, take))
        .exceptionally(failure -> Optional.of(explain(failure)));
  }

  private static <T> Optional<String> read(
      HttpResponse<byte[]> reply, Class<T> type, Consumer<T> take) {
    try {
      if (reply.statusCode() == 404)
        return Optional.of("runs a release before 0.6.0, which cannot say");
      if (reply.statusCode() != 200)
        return Optional.of(Json.read(reply.body(), AdminError.class).message());
      take.accept(Json.read(reply.body(), type));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(NOT_LANTERN);
    }
  }

  /** Offers the change once to each replica of the region. Gives the reasons for any refusals. */
  public List<String> offer(Region region, Change change, Optional<String> token) {
    var body =
        BodyPublishers.ofString(Json.write(ChangeRequest.of(change, config.get().cluster())));
    var sent =
        config.get().in(region).stream()
            .map(replica -> request(replica, "/v1/members", token))
            .map(request -> send(request.header("Content-Type", "application/json").POST(body)))
            .map(
                reply -> reply.thenApply(AdminClient::refusal).exceptionally(_ -> Optional.empty()))
            .toList();
    return sent.stream().flatMap(reply -> reply.join().stream()).distinct().toList();
  }

  /** Gives every replica the order once. Any one that hears all the others is enough. */
  public void finishUpgrade(Optional<String> token) {
    tellAll("/v1/upgrade", "", token);
  }

  /** Orders every replica that has this config file to delete what the file leaves out. */
  public void applyConfig(Optional<String> token) {
    tellAll("/v1/config", Json.write(new ApplyRequest(config.get().id())), token);
  }

  private void tellAll(String path, String body, Optional<String> token) {
    config.get().replicas().stream()
        .map(replica -> request(replica, path, token))
        .map(request -> request.header("Content-Type", "application/json"))
        .map(request -> send(request.POST(BodyPublishers.ofString(body))).exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private CompletableFuture<RegionView> ask(Region region, Optional<String> token) {
    var answers = config.get().in(region).stream().map(replica -> ask(replica, token)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new RegionView(
                    region.name(),
                    config.get().lanes().of(region),
                    answers.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<Answer> ask(Config.Replica replica, Optional<String> token) {
    String id = replica.id().name();
    return send(request(replica, "/v1/state", token))
        .thenApply(reply -> answer(id, reply))
        .exceptionally(failure -> new Answer(id, null, explain(failure)));
  }

  private static Answer answer(String id, HttpResponse<byte[]> reply) {
    try {
      if (reply.statusCode() != 200) {
        return new Answer(id, null, Json.read(reply.body(), AdminError.class).message());
      }
      ReplicaState state = Json.read(reply.body(), ReplicaState.class);
      if (id.equals(state.replica())) return new Answer(id, state, null);
      return new Answer(id, null, "another replica answers at its admin address; check the config");
    } catch (IOException e) {
      return new Answer(id, null, NOT_LANTERN);
    }
  }

  /** A replica that is too busy to answer has not refused. */
  private static Optional<String> refusal(HttpResponse<byte[]> reply) {
    if (reply.statusCode() / 100 != 4) return Optional.empty();
    try {
      return Optional.ofNullable(Json.read(reply.body(), AdminError.class).message());
    } catch (IOException e) {
      return Optional.of("status " + reply.statusCode());
    }
  }

  private static String explain(Throwable failure) {
    String found = "its admin port does not answer properly; check the config's addresses";
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof TimeoutException || cause instanceof HttpTimeoutException) {
        return "does not answer; check its machine, DNS and the network to its admin port";
      } else if (cause instanceof UnresolvedAddressException) {
        return "its name does not resolve; check DNS";
      } else if (cause instanceof ConnectException) {
        found = "is down; start it, on an empty folder if its disk is lost";
      }
    }
    return found;
  }

  private HttpRequest.Builder request(Config.Replica replica, String path, Optional<String> token) {
    return request(Notation.hostAndPort(replica.admin()), path, token);
  }

  private HttpRequest.Builder request(String address, String path, Optional<String> token) {
    var url = URI.create("http://" + address + path);
    var request = HttpRequest.newBuilder(url).timeout(timeout);
    token.ifPresent(bearer -> request.header("Authorization", "Bearer " + bearer));
    return request;
  }

  private CompletableFuture<HttpResponse<byte[]>> send(HttpRequest.Builder request) {
    HttpRequest built = request.build();
    return calls
        .inTurn(built.uri().getRawAuthority(), () -> sendNow(built))
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<HttpResponse<byte[]>> sendNow(HttpRequest request) {
    return http.sendAsync(
            request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), ANSWER_MAX_BYTES))
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }
}
