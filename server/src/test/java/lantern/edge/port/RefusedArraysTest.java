package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import lantern.KnownBug;
import lantern.base.access.Verdict;
import org.junit.jupiter.api.Test;

/** LanternPublishesFail pages once failures are over 1% of the results that the port counts. */
class RefusedArraysTest {
  @Test
  @KnownBug("publishes-fail-alert-misses-arrays")
  void refusingEveryOtherArrayIsEnoughToPage() throws Exception {
    String array = Collections.nCopies(1000, "{'topic':'lisbon/board','data':1}").toString();
    try (var port = new Port()) {
      port.grants.put("backend", Verdict.ANYONE.grant());
      port.connect().post(array, "Authorization: Bearer backend").expect(200, "'seq'");
      // It then refuses a request unparsed, as it does in an overload.
      port.hasKeys = false;
      port.connect().post(array, "Authorization: Bearer backend").expect(503, "not_ready");

      var results = port.gateway.report().publishes();
      long all = results.values().stream().mapToLong(Long::longValue).sum();
      assertTrue(results.getOrDefault("not_ready", 0L) * 100 > all, results.toString());
    }
  }
}
