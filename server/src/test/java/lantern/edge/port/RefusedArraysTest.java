package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.Map;
import lantern.base.access.Verdict;
import org.junit.jupiter.api.Test;

/** LanternPublishesFail pages once failures are over 1% of the requests that the port counts. */
class RefusedArraysTest {
  @Test
  void refusingEveryOtherArrayIsEnoughToPage() throws Exception {
    String array = Collections.nCopies(1000, "{'topic':'lisbon/board','data':1}").toString();
    try (var port = new Port()) {
      port.grants.put("backend", Verdict.ANYONE.grant());
      port.connect().post(array, "Authorization: Bearer backend").expect(200, "'seq'");
      // It then refuses a request unparsed, as it does in an overload.
      port.hasKeys = false;
      port.connect().post(array, "Authorization: Bearer backend").expect(503, "not_ready");

      assertEquals(
          Map.of("stored", 1L, "rejected", 0L, "failed", 1L),
          port.gateway.report().publishRequests());
    }
  }

  @Test
  void aMissedWindowIsAFailureAndAnUnknownClockIsNot() throws Exception {
    String event = "{'topic':'lisbon/board','data':1}";
    try (var port = new Port()) {
      String advice = port.connect().post(event, "Lantern-Window: other:1-2").response().body();
      String clock = advice.replaceFirst("(?s).*?clock.:.(\\w+).*", "$1");

      port.connect().post(event, "Lantern-Window: " + clock + ":1-2").expect(503, "not_ready");

      var report = port.gateway.report();
      assertEquals(1L, report.publishes().get("not_ready"));
      assertEquals(Map.of("stored", 0L, "rejected", 1L, "failed", 1L), report.publishRequests());
    }
  }
}
