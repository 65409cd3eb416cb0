package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * An odometer in a file. A thread of its own writes it, so that a slow or failing system disk holds
 * up no acknowledgement.
 */
final class OdometerFile implements Odometer {
  private static final int BYTES = Envelope.HEADER_BYTES + Long.BYTES;

  /** A power cut takes no more than this off the reading. */
  private static final Duration SYNC_EVERY = Duration.ofSeconds(10);

  private static final Duration CLOSE_WITHIN = Duration.ofSeconds(2);

  private final FileChannel channel;
  private final Thread writer;

  /** Apart from the data folder's, which counts as full while anything in it fails. */
  private final DiskHealth health = new DiskHealth();

  private volatile long reading;
  private volatile boolean isClosed;
  private long syncAtNanos = System.nanoTime();

  /** It takes the channel over. */
  OdometerFile(FileChannel channel) throws IOException {
    this.channel = channel;
    var found = ByteBuffer.allocate(BYTES);
    try {
      channel.read(found, 0);
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
    long first =
        Envelope.open(found.flip())
            .filter(body -> body.remaining() == Long.BYTES)
            .map(ByteBuffer::getLong)
            .orElse(0L);
    reading = first;
    writer = Thread.ofPlatform().name("disk-odometer").daemon().start(() -> follow(first));
  }

  @Override
  public long reading() {
    return reading;
  }

  @Override
  public void set(long distance) {
    reading = distance;
    LockSupport.unpark(writer);
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(writer);
    try {
      writer.join(CLOSE_WITHIN);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void follow(long found) {
    try (channel) {
      long written = found;
      for (boolean isLast = false; !isLast; ) {
        isLast = isClosed;
        long next = reading;
        if (next != written && health.attempt("write the odometer", () -> write(next))) {
          written = next;
        }
        if (!isLast) LockSupport.park();
      }
    } catch (IOException failure) {
      DiskHealth.LOG.log(System.Logger.Level.DEBUG, "Cannot close the odometer", failure);
    }
  }

  /** The first is synced at once, since it may replace a higher one that has been acted on. */
  private void write(long distance) throws IOException {
    channel.write(Envelope.wrap(Long.BYTES, body -> body.putLong(distance)), 0);
    if (System.nanoTime() - syncAtNanos < 0) return;
    channel.force(false);
    syncAtNanos = System.nanoTime() + SYNC_EVERY.toNanos();
  }
}
