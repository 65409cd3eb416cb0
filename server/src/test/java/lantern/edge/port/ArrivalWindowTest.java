package lantern.edge.port;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ArrivalWindowTest {
  private static final String EVENT = "{'topic':'lisbon/board','data':1}";
  private static final long HOUR_MILLIS = 3_600_000;

  @AutoClose private final Port port = new Port();
  private final Caller caller = port.connect();
  private final long nowMillis = System.currentTimeMillis();

  private final String clock;

  ArrivalWindowTest() throws IOException {
    String refusal = caller.post(EVENT, "Lantern-Window: 0-0").response().body();
    clock = refusal.replaceFirst(".*'clock':'(\\w+)'.*", "$1");
  }

  @Test
  void aPublishIsStoredOnlyIfItComesWithinItsWindow() throws IOException {
    caller.post(EVENT, window(-HOUR_MILLIS, -1)).expect(503, "'clock_ms':");
    caller.post(EVENT, window(HOUR_MILLIS, 2 * HOUR_MILLIS)).expect(503, "'error':'not_ready'");
    caller.post(EVENT, "Lantern-Window: 0-0").expect(400, "'clock_ms':");
    caller.post(EVENT, window(-HOUR_MILLIS, HOUR_MILLIS)).expect(200, "'seq':1,");
  }

  @Test
  void aWindowThatWasSetByAnotherClockIsRefused() throws IOException {
    String others = window(-HOUR_MILLIS, HOUR_MILLIS).replace(": " + clock, ": x" + clock);
    caller.post(EVENT, others).expect(400, "'clock':'" + clock + "','clock_ms':");
    caller.post(EVENT, others + "," + clock + ":0-1").expect(503, "'error':'not_ready'");
    caller.post(EVENT, others + ", " + clock + ":0-" + 2 * nowMillis).expect(200, "'seq':1,");
  }

  /** RFC 9110, section 5.3: a proxy or a library may send a list as several lines. */
  @Test
  void everyLineOfTheHeaderIsRead() throws IOException {
    String another = "Lantern-Window: other:0-1,";
    caller.post(EVENT, another, window(-HOUR_MILLIS, -1)).expect(503, "'error':'not_ready'");
    caller.post(EVENT, another, window(-HOUR_MILLIS, HOUR_MILLIS)).expect(200, "'seq':1,");
    caller.post(EVENT, "Lantern-Window: ").expect(400, "'clock_ms':");
  }

  @Test
  void soIsEveryElementOfTheOtherListsOfAPublish() throws IOException {
    caller.request(
        "POST /v1/publish",
        "Content-Length: " + EVENT.length(),
        "Content-Encoding: identity, ,Identity",
        "Expect: ,100-Continue");
    caller.expect(100, "").write(EVENT).expect(200, "'seq':1,");
    caller.post(EVENT, "Content-Encoding: identity", "Content-Encoding: gzip");
    caller.expect(400, "Content-Encoding is not supported");
  }

  @Test
  void aWallClockThatStepsBackOpensNoWindowAgain() throws IOException {
    port.clockJump = Duration.ofHours(-1);
    caller.post(EVENT, window(-2 * HOUR_MILLIS, -1_000)).expect(503, "'clock_ms':");
  }

  @Test
  void itsLastByteCounts() throws IOException {
    caller.request(
        "POST /v1/publish",
        "Content-Length: " + EVENT.length(),
        "Expect: 100-continue",
        window(-HOUR_MILLIS, HOUR_MILLIS));
    caller.expect(100, "");
    port.clockJump = Duration.ofHours(2);
    caller.write(EVENT).expect(503, "'clock_ms':");
  }

  @Test
  void aWindowThatCannotBeReadIsRefused() throws IOException {
    caller.post(EVENT, "Lantern-Window: soon").expect(400, "Lantern-Window must be");
    caller.post(EVENT, "Lantern-Window: " + clock + ":soon").expect(400, "Lantern-Window must be");
  }

  private String window(long fromMillis, long throughMillis) {
    return "Lantern-Window: %s:%s-%s"
        .formatted(clock, nowMillis + fromMillis, nowMillis + throughMillis);
  }
}
