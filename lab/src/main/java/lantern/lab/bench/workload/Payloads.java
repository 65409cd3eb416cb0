package lantern.lab.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import lantern.lab.bench.workload.Workload.Payload;

/**
 * Makes each event's JSON afresh. A pool of ready payloads would be cheaper, but a compressor with
 * a long memory would learn it.
 */
public final class Payloads {
  private static final String BASE_64 =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  private static final String LETTERS_BY_USE = "eeeeettttaaaooooiiinnnssshhrrrddllcumwfgypbv";
  private static final byte[][] ACTIONS =
      ascii("card.moved", "card.renamed", "comment.added", "shape.resized", "label.changed");
  private static final byte[][] COLUMNS = ascii("backlog", "ready", "doing", "review", "done");
  private static final int LARGEST_BYTES = 256 * 1024;
  private static final int EDIT_FIELDS_BYTES = 268;

  private final List<Payload> mix;
  private final double totalWeight;
  private final SplittableRandom random;
  private final byte[][] words = new byte[4096][];
  private final ByteBuffer out = ByteBuffer.allocate(LARGEST_BYTES);

  /** All processes share the workload's vocabulary, and draw from it with their own randomness. */
  public Payloads(Workload workload, SplittableRandom random) {
    this.mix = workload.payloads();
    this.totalWeight = mix.stream().mapToDouble(Payload::weight).sum();
    this.random = random;
    var spelling = new SplittableRandom(workload.seed());
    for (int i = 0; i < words.length; i++) {
      words[i] = new byte[spelling.nextInt(2, 10)];
      for (int j = 0; j < words[i].length; j++) {
        words[i][j] = (byte) LETTERS_BY_USE.charAt(spelling.nextInt(LETTERS_BY_USE.length()));
      }
    }
  }

  /** The buffer is reused by the next call. */
  public ByteBuffer next(Stamp stamp) {
    Payload sort = drawSort();
    int end = (int) (sort.bytes() * random.nextDouble(0.75, 1.25)) - "\"}".length();
    out.clear().put(Stamp.BLANK);
    switch (sort.kind()) {
      case EDIT -> edit(end);
      case TEXT -> prose(end);
      case BLOB -> blob(end);
    }
    put("\"}");
    stamp.seal(out.array(), out.position());
    return out.flip();
  }

  private Payload drawSort() {
    double point = random.nextDouble(totalWeight);
    for (Payload sort : mix) {
      point -= sort.weight();
      if (point < 0) return sort;
    }
    return mix.getLast();
  }

  private void edit(int end) {
    put(",\"action\":\"").put(ACTIONS[random.nextInt(ACTIONS.length)]);
    if (end >= EDIT_FIELDS_BYTES) {
      put("\",\"card\":\"");
      noise(22);
      put("\",\"author\":{\"name\":\"").put(word());
      put("\",\"session\":\"");
      noise(22);
      put("\"},\"revision\":" + random.nextInt(100_000));
      put(",\"position\":{\"x\":" + random.nextInt(4000) + ",\"y\":" + random.nextInt(4000));
      put("},\"archived\":false,\"column\":\"").put(COLUMNS[random.nextInt(COLUMNS.length)]);
    }
    put("\"");
    prose(end);
  }

  private void prose(int end) {
    put(",\"text\":\"");
    int cut = Math.max(end, out.position());
    while (out.position() < cut) out.put(word()).put((byte) ' ');
    out.position(cut);
  }

  private void blob(int end) {
    put(",\"image\":\"");
    noise(end - out.position());
  }

  /** Common words come up far more often than rare ones, as in any language. */
  private byte[] word() {
    return words[random.nextInt(1 << random.nextInt(7, 13))];
  }

  private void noise(int characters) {
    for (int i = 0; i < characters; i++) out.put((byte) BASE_64.charAt(random.nextInt(64)));
  }

  private ByteBuffer put(String text) {
    return out.put(text.getBytes(US_ASCII));
  }

  private static byte[][] ascii(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(US_ASCII)).toArray(byte[][]::new);
  }
}
