package lantern.base.access;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import lantern.base.config.Config.KeyFile;

/**
 * Keys made from files that belong together. Contents are compared, since a swapped link or a
 * restored file may keep its time.
 */
final class KeyFiles<T> extends KeySource<T> {
  private final Supplier<List<KeyFile>> files;
  private final Function<List<KeyBytes>, T> parser;
  private List<KeyBytes> inUse;
  private List<KeyBytes> lastSeen;

  KeyFiles(List<KeyFile> files, Function<List<KeyBytes>, T> parser) {
    this(() -> files, parser);
  }

  /** For files that may come and go. */
  KeyFiles(Supplier<List<KeyFile>> files, Function<List<KeyBytes>, T> parser) {
    this(files, parser, read(files.get()));
  }

  private KeyFiles(
      Supplier<List<KeyFile>> files, Function<List<KeyBytes>, T> parser, List<KeyBytes> first) {
    super(parser.apply(first));
    this.files = files;
    this.parser = parser;
    this.inUse = first;
    this.lastSeen = first;
  }

  @Override
  void refresh() {
    try {
      List<KeyBytes> before = lastSeen;
      lastSeen = read(files.get());
      // Half of a secret or of a chain can parse, so wait until the writer seems to have finished.
      if (!lastSeen.equals(before)) return;
      if (!lastSeen.equals(inUse)) {
        String paths = lastSeen.stream().map(KeyBytes::toString).collect(joining(", "));
        replace(parser.apply(lastSeen), paths);
        inUse = lastSeen;
      }
      succeeded();
    } catch (RuntimeException e) {
      failed(String.valueOf(e.getMessage()));
    }
  }

  private static List<KeyBytes> read(List<KeyFile> files) {
    return files.stream().map(KeyBytes::read).toList();
  }
}
