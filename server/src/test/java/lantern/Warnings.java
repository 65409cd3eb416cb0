package lantern;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Collects the warnings that one class logs, until it is closed. */
public final class Warnings extends Handler implements AutoCloseable {
  public final List<String> messages = new CopyOnWriteArrayList<>();
  private final Logger logger;
  private final Level levelBefore;

  public Warnings(Class<?> source) {
    logger = Logger.getLogger(source.getName());
    levelBefore = logger.getLevel();
    logger.setLevel(Level.WARNING);
    logger.addHandler(this);
  }

  @Override
  public void publish(LogRecord record) {
    messages.add(record.getMessage());
  }

  @Override
  public void flush() {}

  @Override
  public void close() {
    logger.removeHandler(this);
    logger.setLevel(levelBefore);
  }
}
