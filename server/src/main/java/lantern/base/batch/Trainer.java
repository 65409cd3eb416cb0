package lantern.base.batch;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Learns dictionaries from the small events of a lane that is busy enough to pay for one. */
final class Trainer {
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int SAMPLE_BYTES = 256 << 10;
  private static final int MAX_SAMPLES = 4096;
  private static final int MIN_EVENT_BYTES = 16;
  private static final int MAX_EVENT_BYTES = 4 << 10;
  private static final long RETRAIN_MILLIS = 100_000;

  /** From its first sample. What the samples had in common stays on disk this much longer. */
  private static final long MAX_AGE_MILLIS = 150_000 - Borrower.EXTRA_AGE_MILLIS;

  /** With fewer bytes of small events in a dictionary's life, carrying it saves too little. */
  private static final int BUSY_BYTES = 64 << 10;

  private final Executor background;
  private final List<byte[]> samples = new ArrayList<>();
  private int sampledBytes;
  private long sampleFromMillis;
  private long firstSampleMillis;
  private long periodStartMillis;
  private long periodBytes;
  private CompletableFuture<Optional<Trained>> training = untrained();
  private Optional<Trained> trained = Optional.empty();

  private record Trained(byte[] dictionary, long firstSampleMillis) {}

  Trainer(Executor background) {
    this.background = background;
  }

  /** The dictionary worth carrying now, if there is one. */
  Optional<byte[]> dictionaryAt(long clockMillis) {
    long elapsedMillis = clockMillis - periodStartMillis;
    if (elapsedMillis >= Dictionary.LIFE_MILLIS || elapsedMillis < 0) {
      if (periodBytes * Dictionary.LIFE_MILLIS / elapsedMillis < BUSY_BYTES) forget();
      periodStartMillis = clockMillis;
      periodBytes = 0;
    }
    trained = training.getNow(trained);
    return trained
        .filter(it -> clockMillis - it.firstSampleMillis < MAX_AGE_MILLIS)
        .map(Trained::dictionary);
  }

  static boolean isSample(byte[] data) {
    return data.length >= MIN_EVENT_BYTES && data.length <= MAX_EVENT_BYTES;
  }

  void see(byte[] data, long clockMillis) {
    if (!isSample(data)) return;
    periodBytes += data.length;
    if (clockMillis < sampleFromMillis) return;
    if (samples.isEmpty()) firstSampleMillis = clockMillis;
    samples.add(data);
    sampledBytes += data.length;
    if (sampledBytes < SAMPLE_BYTES && samples.size() < MAX_SAMPLES) return;
    byte[][] taken = samples.toArray(byte[][]::new);
    long sinceMillis = firstSampleMillis;
    training =
        CompletableFuture.supplyAsync(
            () -> train(taken).map(it -> new Trained(it, sinceMillis)), background);
    sampleFrom(sinceMillis + RETRAIN_MILLIS);
  }

  private void forget() {
    training = untrained();
    sampleFrom(0);
  }

  private void sampleFrom(long clockMillis) {
    samples.clear();
    sampledBytes = 0;
    sampleFromMillis = clockMillis;
  }

  private static CompletableFuture<Optional<Trained>> untrained() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  private static Optional<byte[]> train(byte[][] samples) {
    byte[] dictionary = new byte[DICTIONARY_BYTES];
    long length = Zstd.trainFromBuffer(CommonText.of(samples), dictionary);
    if (Zstd.isError(length)) return Optional.empty();
    return Optional.of(Arrays.copyOf(dictionary, (int) length));
  }
}
