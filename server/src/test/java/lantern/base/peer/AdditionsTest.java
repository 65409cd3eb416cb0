package lantern.base.peer;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a later release may add to the peer format. */
class AdditionsTest {
  private final WireWriter out = new WireWriter(1);

  @Test
  void aFieldAddedToAListsItemsIsSkipped() {
    out.list(List.of(1L, 2L), n -> out.number(n).text("added")).number(3);
    var in = new WireReader(out.toBytes());

    assertEquals(List.of(1L, 2L), in.list(in::number));
    assertEquals(3, in.number());
  }

  @Test
  void aFieldThatAnOlderPeerLacksIsSeenToBeMissing() {
    out.list(List.of(1L, 2L), out::number).number(3);
    var in = new WireReader(out.toBytes());

    assertEquals(List.of("1", "2"), in.list(() -> in.number() + (in.hasMore() ? in.text() : "")));
  }

  @Test
  void aMessageOfAnUnknownKindIsSkippedAndTheNextIsRead() {
    out.nested(() -> out.number(0).text("first").text("added"));
    out.nested(() -> out.number(1).text("unknown"));
    out.nested(() -> out.number(0).text("last"));
    var read = new ArrayList<String>();

    new WireReader(out.toBytes()).forEachMessage(in -> read.add(in.kind(1) + in.text()));

    assertEquals(List.of("0first", "0last"), read);
  }

  @Test
  void aMessageThatIsCutShortDoesNotReadIntoTheNext() {
    out.nested(() -> out.number(0)).nested(() -> out.int64(0));
    var in = new WireReader(out.toBytes());

    assertThrows(WireReader.Malformed.class, () -> in.forEachMessage(WireReader::int64));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 126, 127, 128, 16_381, 16_382, 3_000_000})
  void aNestedRecordOfAnyLengthComesBackWhole(int length) {
    byte[] sent = new byte[length];
    for (int i = 0; i < length; i++) sent[i] = (byte) i;
    out.number(7).nested(() -> out.nested(() -> out.bytes(sent))).number(8);
    var in = new WireReader(out.toBytes());

    assertEquals(7, in.number());
    assertArrayEquals(sent, in.nested(() -> in.nested(in::bytes)));
    assertEquals(8, in.number());
  }
}
