package lantern.base.access;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Consumer;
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
  private final Consumer<List<KeyBytes>> check;
  private List<KeyBytes> inUse;
  private List<KeyBytes> lastSeen;

  KeyFiles(List<KeyFile> files, Function<List<KeyBytes>, T> parser) {
    this(() -> files, parser);
  }

  /**
   * @param check throws if the keys would not work now. Such keys replace no others. At the start
   *     there are no others, so they are used, and reported as a trouble.
   */
  KeyFiles(
      List<KeyFile> files, Function<List<KeyBytes>, T> parser, Consumer<List<KeyBytes>> check) {
    this(() -> files, parser, check, read(files));
  }

  /** For files that may come and go. */
  KeyFiles(Supplier<List<KeyFile>> files, Function<List<KeyBytes>, T> parser) {
    this(files, parser, _ -> {}, read(files.get()));
  }

  private KeyFiles(
      Supplier<List<KeyFile>> files,
      Function<List<KeyBytes>, T> parser,
      Consumer<List<KeyBytes>> check,
      List<KeyBytes> first) {
    super(parser.apply(first));
    this.files = files;
    this.parser = parser;
    this.check = check;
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
      T keys = lastSeen.equals(inUse) ? get() : parser.apply(lastSeen);
      check.accept(lastSeen);
      if (!lastSeen.equals(inUse)) {
        String paths = lastSeen.stream().map(KeyBytes::toString).collect(joining(", "));
        replace(keys, paths);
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
