package lantern.edge.port;

import java.io.IOException;
import java.util.List;
import lantern.base.access.Grant;
import lantern.base.admission.Outcome;
import org.junit.jupiter.api.Test;

class ResetGrantTest {
  @Test
  void aResetMaySkipOnlyWhereTheResetGrantCoversItsTopic() throws IOException {
    try (var port = new Port()) {
      var all = List.of("*");
      port.grants.put("t", new Grant(all, all, List.of("lisbon/ours"), false, Long.MAX_VALUE));
      port.publisher =
          (drafts, _, answer) ->
              answer.accept(
                  drafts.getFirst().maySkip()
                      ? port.store(drafts)
                      : List.of(Outcome.Refused.MAY_NOT_SKIP));
      String token = "Authorization: Bearer t";

      var caller = port.connect();
      caller.post("{'topic':'lisbon/ours','reset':true,'seq':9}", token).expect(200, "'cursor'");
      caller
          .post("{'topic':'lisbon/other','reset':true,'seq':9}", token)
          .expect(403, "reset grant");
    }
  }
}
