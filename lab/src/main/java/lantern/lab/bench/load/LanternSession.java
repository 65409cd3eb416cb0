package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.wire.EventStreamTransport;
import lantern.lab.bench.wire.HttpTransport;
import lantern.lab.bench.wire.Splitter;
import lantern.lab.bench.wire.WebSocketTransport;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Stamp;

/** Reads Lantern's frames, which are the same on both of its transports. */
abstract sealed class LanternSession extends ViewerSession {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] EVENT = "{\"type\":\"event\",\"topic\":\"".getBytes(US_ASCII);
  private static final byte[] ROUND_TRIP =
      "{\"type\":\"unsubscribed\",\"topic\":\"\"}".getBytes(US_ASCII);
  private static final byte[] PING = "{\"type\":\"ping\"}".getBytes(US_ASCII);

  /** The browser client allows a large frame the time that it needs at 32 kbit/s. */
  private static final int SLOWEST_MICROS_A_BYTE = 250;

  private static final byte[] TIMED_PING = "{\"type\":\"ping\",\"at_ms\":".getBytes(US_ASCII);

  private static final int SEQ_LABEL_BYTES = "\",\"seq\":".length();
  private static final int DATA_LABEL_BYTES = ",\"data\":".length();

  private LanternSession(CheckingViewer viewer, Backend backend) {
    super(viewer, backend);
  }

  void roundTripAnswered() {}

  void pinged(long atMicros) {}

  /** The server asked for the subscription to be tried again. */
  abstract void retry(CheckedTopic subscription);

  final void frame(byte[] bytes, int from, int to) throws IOException {
    if (startsWith(EVENT, bytes, from, to)) {
      event(bytes, from + EVENT.length, to);
    } else if (startsWith(TIMED_PING, bytes, from, to)) {
      pinged(1000 * decimal(bytes, from + TIMED_PING.length, to - 1));
    } else if (startsWith(ROUND_TRIP, bytes, from, to)) {
      roundTripAnswered();
    } else if (!startsWith(PING, bytes, from, to)) {
      control(bytes, from, to);
    }
  }

  static boolean startsWith(byte[] start, byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, Math.min(to, from + start.length), start, 0, start.length);
  }

  private static long decimal(byte[] bytes, int from, int to) {
    long value = 0;
    for (int at = from; at < to; at++) value = value * 10 + bytes[at] - '0';
    return value;
  }

  /** Counts on the order of fields, since a JSON parser would cost as much as the socket read. */
  private void event(byte[] frame, int from, int to) {
    int at = from;
    int topic = 0;
    for (; at < to && frame[at] != '"'; at++)
      topic = frame[at] == '/' ? 0 : topic * 10 + frame[at] - '0';
    int seqEnd = Splitter.indexOf(',', frame, at + SEQ_LABEL_BYTES, to);
    int seq = (int) decimal(frame, at + SEQ_LABEL_BYTES, seqEnd);
    viewer.event(
        topic, seq, seqEnd < 0 ? null : Stamp.read(frame, seqEnd + DATA_LABEL_BYTES, to - 1));
  }

  private void control(byte[] frame, int from, int to) throws IOException {
    String type = "";
    String epoch = "";
    String word = "";
    String home = "";
    int seq = 0;
    CheckedTopic subscription = null;
    try (JsonParser json = JSON.createParser(frame, from, to - from)) {
      json.nextToken();
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        switch (name) {
          case "type" -> type = json.getText();
          case "epoch" -> epoch = json.getText();
          case "home" -> home = json.getText();
          case "error", "reason", "state", "seal" -> word = json.getText();
          case "seq" -> seq = json.getIntValue();
          case "next_bytes" -> graceMicros = json.getLongValue() * SLOWEST_MICROS_A_BYTE;
          case "topic" -> subscription = viewer.find(Catalog.number(json.getText()));
          default -> json.skipChildren();
        }
      }
    }
    viewer.otherFrame(type);
    if (type.equals("status") && !word.equals("live")) viewer.crew.tally.add(Count.NOT_LIVE, 1);
    if (type.equals("seal")) viewer.seals.put(home.intern(), word);
    if (type.equals("authed")) viewer.accepted();
    if (subscription == null) return;
    switch (type) {
      case "subscribed" -> viewer.report(subscription.subscribed(epoch, seq));
      case "unsubscribed" -> viewer.subscriptions.remove(subscription);
      case "error" -> retry(subscription);
      case "reset" -> reset(subscription, epoch, seq, word);
      default -> viewer.report(new Violation(Kind.CORRUPT, "a strange frame of type " + type));
    }
    viewer.confirmed();
  }

  private void reset(CheckedTopic subscription, String epoch, int seq, String reason) {
    viewer.crew.tally.add(Count.RESETS, 1);
    if (!viewer.crew.workload.resetsAllowed()) {
      String detail = reason + ", topic " + subscription.topic + " at " + subscription.cursor();
      viewer.report(new Violation(Kind.NEEDLESS_RESET, detail));
    }
    subscription.restart(epoch, seq);
  }

  final String name(CheckedTopic subscription) {
    return viewer.crew.catalog.name(subscription.topic);
  }

  static final class Socket extends LanternSession {
    /** A page stops saying {@code live} when a round trip takes longer. */
    private static final long PROMPT_MICROS = 2 * Crew.MICROS_A_SECOND;

    private static final long CLOCK_HOLDS_MICROS = 60 * Crew.MICROS_A_SECOND;

    private final WebSocketTransport socket =
        viewer.crew.workload.viewers().deflate()
            ? WebSocketTransport.offeringDeflate(this)
            : new WebSocketTransport(this, null);

    /** 0 while no round trip is under way. */
    private long askedMicros;

    // As in a page, the first ping after an answer ties the server's clock to the request's time.
    private long clockSetMicros;
    private long firstPingMicros;
    private long clockHoldsMicros;

    /** When the last ping that came promptly was sent, or 0. */
    private long provenMicros;

    Socket(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    int heartbeatS() {
      return viewer.crew.workload.viewers().heartbeatS();
    }

    @Override
    HttpTransport transport() {
      return socket;
    }

    @Override
    String path() {
      return "/v1/ws?clock=1&movable=1&heartbeat=" + heartbeatS();
    }

    @Override
    void upgraded() {
      setClock(viewer.crew.now());
      var frames = new ArrayList<String>();
      if (viewer.token == null) {
        viewer.heard();
        viewer.accepted();
      } else {
        frames.add("{\"type\":\"auth\",\"token\":\"" + viewer.token + "\"}");
      }
      String seals = String.join(",", viewer.seals.values());
      frames.add(
          "{\"type\":\"heartbeat\",\"seconds\":" + heartbeatS() + ",\"seal\":\"" + seals + "\"}");
      for (CheckedTopic subscription : viewer.subscriptions) frames.add(subscribe(subscription));
      socket.sendTexts(frames);
    }

    @Override
    void received(byte[] bytes, int from, int to) throws IOException {
      frame(bytes, from, to);
    }

    @Override
    void retry(CheckedTopic subscription) {
      subscription.confirmed = false;
      viewer.crew.after(
          ClientTimers.backoffMillis(subscription.refusals++, viewer.crew.random),
          () -> socket.sendTexts(List.of(subscribe(subscription))));
    }

    @Override
    void roundTripAnswered() {
      viewer.crew.tally.add(Count.ROUND_TRIPS, 1);
      if (viewer.crew.now() - askedMicros > PROMPT_MICROS && !viewer.slow()) {
        viewer.crew.count(backend, Count.LAPSED);
      }
      setClock(askedMicros);
      askedMicros = 0;
    }

    @Override
    void pinged(long atMicros) {
      if (firstPingMicros < 0) firstPingMicros = atMicros;
      long sinceMicros = atMicros - firstPingMicros;
      long sentMicros = clockSetMicros + sinceMicros;
      if (sinceMicros <= clockHoldsMicros && viewer.crew.now() - sentMicros <= PROMPT_MICROS)
        provenMicros = sentMicros;
    }

    private void setClock(long requestMicros) {
      clockSetMicros = requestMicros;
      firstPingMicros = -1;
      clockHoldsMicros = viewer.crew.random.nextLong(CLOCK_HOLDS_MICROS / 2, CLOCK_HOLDS_MICROS);
    }

    void askRoundTrip() {
      long termMicros = viewer.crew.workload.viewers().roundTripS() * Crew.MICROS_A_SECOND;
      boolean isProven = provenMicros != 0 && viewer.crew.now() - provenMicros < termMicros;
      if (askedMicros != 0 || isProven) return;
      askedMicros = viewer.crew.now();
      socket.sendTexts(List.of("{\"type\":\"unsubscribe\",\"topic\":\"\"}"));
    }

    void replace(CheckedTopic old, CheckedTopic next) {
      socket.sendTexts(List.of(request("unsubscribe", old) + "\"}", subscribe(next)));
    }

    private String subscribe(CheckedTopic subscription) {
      String cursor = subscription.cursor();
      String rest = cursor == null ? "\"}" : "\",\"cursor\":\"" + cursor + "\"}";
      return request("subscribe", subscription) + rest;
    }

    private String request(String type, CheckedTopic subscription) {
      return "{\"type\":\"" + type + "\",\"topic\":\"" + name(subscription);
    }
  }

  static final class Stream extends LanternSession {
    private static final byte[] DATA = "data:".getBytes(US_ASCII);
    private static final byte[] RETRY = "retry:".getBytes(US_ASCII);

    /** What a browser waits if the server has not said. */
    private static final long DEFAULT_RETRY_MILLIS = 3000;

    private final EventStreamTransport stream = new EventStreamTransport(this);

    Stream(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    long retryMillis(long backoffMillis) {
      return Objects.requireNonNullElse(viewer.streamRetryMillis, DEFAULT_RETRY_MILLIS);
    }

    @Override
    HttpTransport transport() {
      return stream;
    }

    @Override
    void upgraded() {
      viewer.heard();
    }

    @Override
    String path() {
      List<CheckedTopic> all = viewer.subscriptions;
      String uri =
          all.stream().map(this::name).collect(joining("&topic=", "/v1/events?topic=", ""));
      if (viewer.token != null) uri += "&access_token=" + viewer.token;
      if (all.stream().allMatch(any -> any.epoch == null)) return uri;
      // A stream that broke before its last answer resumes the rest from their first event.
      for (CheckedTopic any : all) if (any.epoch == null) any.restart("", 0);
      all.forEach(any -> any.confirmed = false);
      return all.stream()
          .map(any -> Objects.equals(any.epoch, "") && any.seq == 0 ? "0" : any.cursor())
          .collect(joining(",", uri + "&cursor=", ""));
    }

    @Override
    void received(byte[] line, int from, int to) throws IOException {
      if (startsWith(DATA, line, from, to) && to - from > DATA.length) {
        int at = from + DATA.length;
        frame(line, line[at] == ' ' ? at + 1 : at, to);
      } else if (startsWith(RETRY, line, from, to)) {
        String text = new String(line, from, to - from, US_ASCII);
        viewer.streamRetryMillis = Long.valueOf(text.substring(RETRY.length).strip());
      }
    }

    @Override
    void retry(CheckedTopic subscription) {
      close();
    }
  }
}
