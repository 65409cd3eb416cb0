package lantern.base.access;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.text.ParseException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import lantern.base.config.SmallFiles;
import org.jspecify.annotations.Nullable;

/** Token keys from a JWKS URL. A replica starts without them, and keeps them through an outage. */
final class KeyServer extends KeySource<Verifiers> {
  private static final Duration ROUTINE_GAP = Duration.ofMinutes(1);

  /** Anyone can send a token with an unknown key id, so that must not flood the server. */
  private static final Duration EAGER_GAP = Duration.ofSeconds(5);

  /** For the whole answer. A limit on each read would let one that trickles stop all refreshes. */
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /**
   * A set with no usable key is likelier a fault than a wish to shut every user out, until it has
   * been the answer this often. That takes five minutes, in which an outage counts for nothing.
   */
  private static final int EMPTY_ANSWERS_BELIEVED = 60;

  private final URI url;
  private final Clock clock;
  private Instant askedAt = Instant.EPOCH;
  private @Nullable String lastAnswer;
  private int emptyAnswers;
  private volatile boolean missedKey;

  KeyServer(URI url, Clock clock) {
    super(Verifiers.none());
    this.url = url;
    this.clock = clock;
    refresh();
  }

  @Override
  void missedKey() {
    missedKey = true;
  }

  @Override
  boolean hasKeys() {
    return !get().isEmpty();
  }

  @Override
  void refresh() {
    Duration gap = missedKey || trouble().isPresent() ? EAGER_GAP : ROUTINE_GAP;
    if (Duration.between(askedAt, clock.instant()).abs().compareTo(gap) < 0) return;
    askedAt = clock.instant();
    missedKey = false;
    try {
      String answer = fetch();
      if (!answer.equals(lastAnswer)) {
        Verifiers keys = Verifiers.ofKeySet(answer);
        if (keys.isEmpty()) {
          noteEmpty();
          return;
        }
        replace(keys, "auth.jwks_url");
        lastAnswer = answer;
      }
      emptyAnswers = 0;
      succeeded();
    } catch (IOException | ParseException | RuntimeException e) {
      failed("auth.jwks_url: " + (e instanceof CompletionException ? e.getCause() : e));
    }
  }

  private void noteEmpty() {
    failed("auth.jwks_url lists no key for RS256 or ES256");
    if (!hasKeys() || ++emptyAnswers < EMPTY_ANSWERS_BELIEVED) return;
    withdraw(Verifiers.none(), "auth.jwks_url has listed none for 5 minutes");
    lastAnswer = null;
  }

  private String fetch() throws IOException {
    var http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    try {
      var request = HttpRequest.newBuilder(url).header("Accept", "*/*").build();
      var response =
          http.sendAsync(
                  request, BodyHandlers.limiting(BodyHandlers.ofString(), SmallFiles.MAX_BYTES))
              .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      if (response.statusCode() / 100 != 2) throw new IOException("HTTP " + response.statusCode());
      return response.body();
    } finally {
      http.shutdownNow();
    }
  }
}
