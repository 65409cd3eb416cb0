package lantern.base.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A lane carries the dictionary of its home's first lane, if that is as good and not too old. */
final class BorrowingTest {
  private static final Topic BOARD = Topic.parse("home/board").orElseThrow();
  private static final String EDIT =
      "{\"action\":\"move\",\"card\":%d,\"from\":\"in progress\",\"to\":\"done\",\"by\":\"someone\"}";
  private static final String READING =
      "[\"temperature of the northern boiler\",%d,\"kelvin\",\"calibrated last spring\"]";

  private final Random random = new Random(1);
  private final Unpacker unpacker = new Unpacker();
  private final Packer packer = new Packer(Runnable::run);
  private final Dictionary lent;
  private Entry lendersLast;

  BorrowingTest() {
    try (var lender = new Packer(Runnable::run)) {
      lender.pack(events(EDIT, 5_000), null, Entry.NONE);
      lendersLast = next(Entry.NONE, lender.pack(events(EDIT, 1), null, Entry.NONE), 0);
    }
    lent = unpacker.dictionaryIn(lendersLast);
  }

  @AfterEach
  void close() {
    lent.close();
    packer.close();
    unpacker.close();
  }

  @Test
  void lanesWithLikeEventsShareOneContextUntilTheLastIsDoneWithIt() {
    var sent = events(EDIT, 1);
    var carrier = carry(EDIT, sent, () -> moveLenderTo(1));

    try (var borrowed = unpacker.dictionaryIn(carrier)) {
      assertEquals(lent.contents(), borrowed.contents());
      assertSame(lent.context(), borrowed.context());
      lent.close();
      lent.close();
      assertComesBack(sent, carrier, borrowed);
    }
  }

  @Test
  void aLaneWithOtherEventsKeepsItsOwn() {
    assertKeepsItsOwn(READING, () -> moveLenderTo(1));
  }

  @Test
  void nothingIsBorrowedFromALaneThatStandsStill() {
    assertKeepsItsOwn(EDIT, () -> {});
  }

  @Test
  void norADictionaryThatItsLaneNoLongerCarries() {
    assertKeepsItsOwn(EDIT, () -> moveLenderTo(Dictionary.LIFE_MILLIS));
  }

  private void assertKeepsItsOwn(String kind, Runnable meanwhile) {
    var sent = events(kind, 1);
    var carrier = carry(kind, sent, meanwhile);
    try (var own = unpacker.dictionaryIn(carrier)) {
      assertNotEquals(lent.contents(), own.contents());
      assertComesBack(sent, carrier, own);
    }
  }

  /** Trains the borrower on one kind of event, and gives its next batch. */
  private Entry carry(String kind, List<Numbered> sent, Runnable meanwhile) {
    packer.offer(lent, lendersLast, Entry.NONE);
    packer.pack(events(kind, 5_000), null, Entry.NONE);
    meanwhile.run();
    packer.offer(lent, lendersLast, Entry.NONE);
    return next(Entry.NONE, packer.pack(sent, null, Entry.NONE), 0);
  }

  private void moveLenderTo(long clockMillis) {
    lendersLast = next(lendersLast, new byte[2], clockMillis);
  }

  private void assertComesBack(List<Numbered> sent, Entry entry, Dictionary dictionary) {
    var batch = Batch.ofCommitted(entry);
    var blob = Batch.blob(batch.bytesOf(batch.groups().getFirst()));
    assertArrayEquals(sent.getFirst().data(), unpacker.expand(blob, dictionary));
  }

  private List<Numbered> events(String kind, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            seq ->
                new Numbered(BOARD, seq, null, kind.formatted(random.nextLong()).getBytes(UTF_8)))
        .toList();
  }

  private static Entry next(Entry before, byte[] body, long clockMillis) {
    var stamp = new Entry.Stamp(new Epoch(1), 1, clockMillis, 0, 0, 0);
    return before.next(Entry.Kind.BATCH, stamp, 1, body);
  }
}
