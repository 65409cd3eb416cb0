package lantern.node.net;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The last address that DNS gave for each name, kept in a file for a process that starts while DNS
 * fails. It only ever stands in for a failed look-up, so losing it costs nothing else. Any thread.
 */
public final class AddressBook {
  private static final System.Logger LOG = System.getLogger(AddressBook.class.getName());

  private final Set<String> hosts;
  private final Executor writer;
  private final Map<String, InetAddress> known = new TreeMap<>();
  private @Nullable Path file;
  private boolean hasChanged;
  private boolean isWriting;

  private AddressBook(Set<String> hosts, Executor writer) {
    this.hosts = new HashSet<>(hosts);
    this.writer = writer;
  }

  /** For a process with no folder. */
  public static AddressBook none() {
    return new AddressBook(Set.of(), Runnable::run);
  }

  /**
   * @param hosts the only names that it keeps
   * @param writer may wait for the disk
   */
  public static AddressBook read(Path file, Set<String> hosts, Executor writer) {
    var book = new AddressBook(hosts, writer);
    try {
      for (String line : Files.readAllLines(file)) {
        String[] words = line.split(" ", 2);
        if (words.length == 2 && hosts.contains(words[0]))
          book.known.put(words[0], InetAddress.ofLiteral(words[1]));
      }
    } catch (NoSuchFileException _) {
      // No name has been looked up yet.
    } catch (IOException | IllegalArgumentException e) {
      LOG.log(Level.WARNING, "cannot read the addresses in {0}: {1}", file, e);
    }
    return book;
  }

  /** Call it only once the folder is known to be this process's own. */
  public void keepIn(Path file) {
    synchronized (this) {
      this.file = file;
    }
    writeSoon();
  }

  synchronized void alsoKeep(String host) {
    if (file != null) hosts.add(host);
  }

  public synchronized Optional<InetAddress> last(String host) {
    return Optional.ofNullable(known.get(host));
  }

  public void note(String host, InetAddress address) {
    synchronized (this) {
      boolean isName = hosts.contains(host) && !host.equals(address.getHostAddress());
      if (isName && !address.equals(known.put(host, address))) hasChanged = true;
    }
    writeSoon();
  }

  private void writeSoon() {
    Path target;
    var text = new StringBuilder();
    synchronized (this) {
      if (file == null || !hasChanged || isWriting) return;
      target = file;
      hasChanged = false;
      isWriting = true;
      known.forEach((host, address) -> text.append(host + " " + address.getHostAddress() + "\n"));
    }
    writer.execute(() -> write(target, text.toString()));
  }

  /** After a failure the next look-up tries again. */
  private void write(Path target, String text) {
    boolean isWritten = false;
    try {
      Path next = target.resolveSibling(target.getFileName() + ".new");
      Files.writeString(
          next,
          text,
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
      Files.move(next, target, ATOMIC_MOVE);
      isWritten = true;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot write {0}: {1}", target, e);
    }
    synchronized (this) {
      isWriting = false;
      hasChanged |= !isWritten;
    }
    if (isWritten) writeSoon();
  }
}
