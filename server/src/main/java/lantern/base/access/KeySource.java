package lantern.base.access;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keys that may be replaced while the replica runs. A bad replacement leaves the old in use. */
abstract class KeySource<T> {
  private static final Logger LOG = System.getLogger(KeySource.class.getName());

  private volatile T current;
  private volatile @Nullable String trouble;

  KeySource(T first) {
    current = first;
  }

  /** Looks for new keys. May block. */
  abstract void refresh();

  /** A token named a key that is not known, so there may be a new one. Never blocks. */
  void missedKey() {}

  boolean hasKeys() {
    return true;
  }

  final T get() {
    return current;
  }

  final Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  final void replace(T keys, String origin) {
    current = keys;
    LOG.log(Level.INFO, "now using the keys in " + origin);
  }

  final void withdraw(T none, String cause) {
    current = none;
    LOG.log(Level.WARNING, "dropped every key, since " + cause);
  }

  final void succeeded() {
    trouble = null;
  }

  final void failed(String cause) {
    if (!cause.equals(trouble)) LOG.log(Level.WARNING, "cannot take up new keys: " + cause);
    trouble = cause;
  }
}
