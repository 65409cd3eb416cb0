package lantern.outbox;

import static java.lang.System.Logger.Level.INFO;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import lantern.client.Publisher;
import lantern.config.ConfigException;

/** Looks for topics with rows in the outbox, and hands each to its home. */
public final class Relay {
  private static final System.Logger LOG = System.getLogger(Relay.class.getName());
  private static final int PAGE_TOPICS = 10_000;
  private static final Duration POLL_EVERY = Duration.ofMillis(20);

  /** Far more than a cluster has. Misspelt topics could name any number. */
  private static final int MAX_IDLE_HOMES = 1_000;

  /** PostgreSQL's codes for a bad login, a missing database, and a missing table or right. */
  private static final String SET_UP_MISTAKE = "(28|3D|42)...|08004";

  private final Database database;
  private final Publisher publisher;

  /** A probe is meant to be refused, and would abort the rows that were queued behind it. */
  private final Publisher prober;

  private final NewBoards newBoards;
  private final Map<String, Home> homes = new HashMap<>();
  private String scannedThrough = "";

  public Relay(Database database, Publisher.Builder publishers, Path folder) throws IOException {
    this.database = database;
    this.publisher = publishers.build();
    this.prober = publishers.build();
    this.newBoards = new NewBoards(folder);
  }

  /** Runs for ever, and waits for a database or a cluster that is down. */
  public void run() throws InterruptedException {
    try {
      database.transaction(
          tables -> {
            tables.check();
            return tables.lockProgress();
          });
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).matches(SET_UP_MISTAKE)) {
        throw new ConfigException("the database is not as docs/outbox.md says: " + e.getMessage());
      }
    }
    var restores = new Restores(database, prober, newBoards);
    Loop.start(restores::watch);
    Loop.start(restores::findLost);
    Loop.start(restores::scrub);
    LOG.log(INFO, "watching the outbox");
    Loop.start(this::scan).join();
  }

  private Duration scan() throws SQLException {
    var topics = database.transaction(tables -> tables.waitingAfter(scannedThrough, PAGE_TOPICS));
    if (homes.size() > MAX_IDLE_HOMES) homes.values().removeIf(Home::isIdle);
    for (var topic : topics) {
      homes
          .computeIfAbsent(topic.split("/", 2)[0], _ -> new Home(database, publisher, newBoards))
          .offer(topic);
    }
    homes.values().forEach(Home::wake);
    scannedThrough = topics.size() < PAGE_TOPICS ? "" : topics.getLast();
    return POLL_EVERY;
  }
}
