package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import lantern.base.access.Grant;
import lantern.base.admission.Outcome;
import lantern.base.topic.Writer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WriterFieldTest {
  private static final String TOKEN = "Authorization: Bearer t";

  @AutoClose private final Port port = new Port();
  private final List<Writer> writers = new CopyOnWriteArrayList<>();

  WriterFieldTest() throws IOException {
    var all = List.of("*");
    port.grants.put("t", new Grant(all, all, List.of("lisbon/ours"), false, Long.MAX_VALUE));
    port.publisher =
        (drafts, _, answer) -> {
          writers.add(drafts.getFirst().writer());
          answer.accept(List.of(new Outcome.Owned(7)));
        };
  }

  @Test
  void aWriterReachesTheHomeAndItsRefusalGivesTheHead() throws IOException {
    var caller = port.connect();
    for (var rest :
        List.of("'data':1,'writer':'a'", "'data':1,'writer':null", "'reset':true,'writer':'*'")) {
      caller
          .post("{'topic':'lisbon/ours'," + rest + "}", TOKEN)
          .expect(403, "'head':7,'error':'forbidden'");
    }
    assertEquals(List.of(Writer.named("a"), Writer.NONE, Writer.ANYONE), writers);
  }

  @Test
  void namingAWriterTakesTheResetGrant() throws IOException {
    port.connect()
        .post("{'topic':'lisbon/other','data':1,'writer':'a'}", TOKEN)
        .expect(403, "reset grant");
    assertEquals(List.of(), writers);
  }

  @Test
  void aMalformedWriterIsNamed() throws IOException {
    var caller = port.connect();
    for (var writer : List.of("''", "7", "'*'", "'a','writer':'b'", "'" + "x".repeat(129) + "'")) {
      caller
          .post("{'topic':'lisbon/ours','data':1,'writer':" + writer + "}", TOKEN)
          .expect(400, "writer");
    }
    assertEquals(List.of(), writers);
  }
}
