package lantern.base.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.log.NewerFormat;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class BatchTest {
  private static final Topic BOARD = Topic.parse("home/board").orElseThrow();
  private static final Topic OTHER = Topic.parse("home/other").orElseThrow();
  private static final byte[] KEY = {'k'};

  private final Packer packer = new Packer(Runnable::run);
  private final Unpacker unpacker = new Unpacker();
  private final Random random = new Random(1);

  @AfterEach
  void close() {
    packer.close();
    unpacker.close();
  }

  @Test
  void eventsOfEverySizeComeBackAsSent() {
    for (int size : new int[] {1, 31, 32, 4096, 256 << 10}) {
      byte[] noise = new byte[size];
      random.nextBytes(noise);
      var sent =
          List.of(
              new Numbered(BOARD, 1L << 40, KeyDigest.of(BOARD, KEY), noise),
              new Numbered(BOARD, (1L << 40) + 1, null, new byte[size]));
      assertComesBack(sent, Batch.ofCommitted(pack(sent, null, 0)), null);
    }
  }

  @Test
  void theSameKeyOnAnotherTopicIsAnotherKey() {
    var batch =
        Batch.ofCommitted(
            pack(
                List.of(
                    new Numbered(BOARD, 4, KeyDigest.of(BOARD, KEY), KEY),
                    new Numbered(OTHER, 9, KeyDigest.of(OTHER, KEY), KEY),
                    new Numbered(BOARD, 5, null, KEY)),
                null,
                0));
    var keys =
        List.of(
            new Batch.Key(KeyDigest.of(BOARD, KEY), 4), new Batch.Key(KeyDigest.of(OTHER, KEY), 9));
    assertEquals(keys, batch.keys());
    assertNotEquals(keys.getFirst().digest(), keys.getLast().digest());
  }

  @Test
  void aBatchHoldsNoTopicNameOrKey() {
    var event =
        new Numbered(
            BOARD, 1, KeyDigest.of(BOARD, "secret".getBytes(UTF_8)), "42424242".getBytes(UTF_8));

    String stored = new String(pack(List.of(event), null, 0).bytes(), ISO_8859_1);

    assertTrue(stored.contains("42424242"), "so short an event is not compressed");
    assertFalse(stored.contains("board"));
    assertFalse(stored.contains("secret"));
  }

  @Test
  void aBusyLaneCarriesADictionaryUntilItGoesQuiet() {
    var plain = pack(edits(1), null, 0);
    pack(edits(5_000), null, 0);
    var carrier = pack(edits(1), null, 1);
    var dictionary = unpacker.dictionaryIn(carrier);
    var sent = edits(1);
    var small = pack(sent, dictionary, 2);
    assertTrue(small.body().length < plain.body().length * 2 / 3);
    assertComesBack(sent, Batch.ofCommitted(small), dictionary);

    assertTrue(
        Batch.ofCommitted(pack(sent, dictionary, Dictionary.LIFE_MILLIS + 1)).carriesDictionary());
    var quiet = Batch.ofCommitted(pack(sent, dictionary, 3 * Dictionary.LIFE_MILLIS));
    assertEquals(0, quiet.dictionaryPosition());
    assertComesBack(sent, quiet, null);

    var usedLast = unpacker.dictionaryIn(carrier);
    assertComesBack(sent, Batch.ofCommitted(small), usedLast);
    assertEquals(dictionary.contents(), usedLast.contents());
    dictionary.close();
    usedLast.close();
  }

  @Test
  void aDictionaryIsReplacedOnceItsReachIsSpentAlsoByALeaderThatHasTrainedNone() {
    pack(edits(5_000), null, 0);
    byte[] noise = new byte[Batch.MAX_DATA_BYTES];
    random.nextBytes(noise);
    var large = List.of(new Numbered(BOARD, 1, null, noise));
    try (var dictionary = unpacker.dictionaryIn(pack(edits(1), null, 1));
        var next = new Packer(_ -> {})) {
      for (int i = 0; i < Packer.DICTIONARY_REACH_BYTES / noise.length; i++) {
        var entry = entryOf(next.pack(large, dictionary, Entry.NONE), 2);
        assertFalse(Batch.ofCommitted(entry).carriesDictionary());
      }

      var sent = edits(3);
      var carrier = entryOf(next.pack(sent, dictionary, Entry.NONE), 2);

      assertTrue(Batch.ofCommitted(carrier).carriesDictionary());
      try (var blank = unpacker.dictionaryIn(carrier)) {
        assertArrayEquals(new byte[blank.bytes().length], blank.bytes());
        assertComesBack(sent, Batch.ofCommitted(carrier), blank);
      }
    }
  }

  @Test
  void aDictionaryHoldsNothingThatIsPeculiarToOneEvent() {
    var secrets = Stream.generate(() -> Long.toHexString(random.nextLong())).limit(5_000).toList();
    pack(editsBy(secrets), null, 0);
    String dictionary = dictionaryAt(1);
    assertTrue(dictionary.contains("in progress"));
    assertEquals(List.of(), secrets.stream().filter(dictionary::contains).toList());
  }

  @Test
  void norWhatEventsHadInCommonThreeMinutesAgo() {
    pack(editsBy(Collections.nCopies(5_000, "a former user")), null, 0);
    assertTrue(dictionaryAt(1).contains("a former user"));
    for (int second = 1; second < 180; second++) pack(edits(500), null, second * 1_000L);
    assertFalse(dictionaryAt(180_000).contains("a former user"));
  }

  @Test
  void aLaterVersionIsNotTakenForAMalformedBatch() {
    byte[] body = pack(edits(1), null, 0).body();
    body[0] = Batch.VERSION + 1;
    assertThrows(NewerFormat.class, () -> Batch.parse(entryOf(body, 0)));
  }

  @Test
  void whateverParsesCanBeWalked() {
    byte[] sound =
        pack(
                List.of(
                    edits(1).getFirst(), new Numbered(OTHER, 300, KeyDigest.of(OTHER, KEY), KEY)),
                null,
                0)
            .body();
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] body = Arrays.copyOf(sound, sound.length + (i % 2 == 0 ? 0 : random.nextInt(-30, 12)));
      int at = random.nextInt(body.length);
      Arrays.fill(
          body, at, Math.min(body.length, at + 1 + random.nextInt(10)), (byte) random.nextInt());
      if (!walk(body)) refused++;
    }
    assertTrue(refused > 10_000);
  }

  /** To search for new inputs, run it with {@code JAZZER_FUZZ=1}. */
  @FuzzTest(maxDuration = "1m")
  void anyBody(byte[] body) {
    if (body != null && body.length >= 2) walk(body);
  }

  /** False if the body is refused. */
  private static boolean walk(byte[] body) {
    if (Byte.toUnsignedInt(body[0]) > Batch.VERSION) {
      assertThrows(NewerFormat.class, () -> Batch.parse(entryOf(body, 0)));
      return false;
    }
    var batch = Batch.parse(entryOf(body, 0)).orElse(null);
    if (batch == null) return false;
    batch.keys().forEach(key -> assertTrue(key.seq() > 0));
    for (var group : batch.groups()) {
      var bytes = batch.bytesOf(group);
      Label.take(bytes);
      for (int n = 0; n < group.count(); n++) Batch.blob(bytes);
      assertEquals(group.offset() + group.length(), bytes.position());
      assertTrue(group.length() <= Batch.MAX_GROUP_BYTES);
    }
    return true;
  }

  private void assertComesBack(List<Numbered> sent, Batch batch, @Nullable Dictionary dictionary) {
    var events = new ArrayList<TopicEvent>();
    for (var group : batch.groups()) {
      unpacker.unpack(batch.bytesOf(group), group, dictionary, BOARD, 0, events::add);
    }
    assertEquals(sent.size(), events.size());
    for (int i = 0; i < sent.size(); i++) {
      assertEquals(sent.get(i).seq(), events.get(i).seq());
      assertArrayEquals(sent.get(i).data(), events.get(i).data());
    }
  }

  private String dictionaryAt(long clockMillis) {
    try (var dictionary = unpacker.dictionaryIn(pack(edits(1), null, clockMillis))) {
      return new String(dictionary.bytes(), ISO_8859_1);
    }
  }

  private List<Numbered> edits(int count) {
    return editsBy(Collections.nCopies(count, "someone"));
  }

  private List<Numbered> editsBy(List<String> users) {
    String edit =
        "{\"action\":\"move\",\"card\":%d,\"from\":\"in progress\",\"to\":\"done\",\"by\":\"%s\"}";
    return IntStream.rangeClosed(1, users.size())
        .mapToObj(
            seq ->
                new Numbered(
                    BOARD,
                    seq,
                    null,
                    edit.formatted(random.nextInt(999), users.get(seq - 1)).getBytes(UTF_8)))
        .toList();
  }

  private Entry pack(List<Numbered> events, @Nullable Dictionary dictionary, long clockMillis) {
    var applied = entryOf(new byte[2], clockMillis);
    return entryOf(packer.pack(events, dictionary, applied), clockMillis);
  }

  /** A batch that carries a dictionary is put at position 1, and any other after it. */
  private static Entry entryOf(byte[] body, long clockMillis) {
    var stamp = new Entry.Stamp(new Epoch(1), 1, clockMillis, 0, 0, 0);
    boolean carries = body[1] == Batch.CARRIES_DICTIONARY;
    var before = carries ? Entry.NONE : Entry.NONE.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]);
    return before.next(Entry.Kind.BATCH, stamp, 1, body);
  }
}
